# What the page, the CLI and the MCP server do unasked

None of these was settled by a benchmark. Each came from using a client as a developer or an agent would, and seeing it mislead.

## Where a sure suggestion's results go

`Cart.total` finds its uses, or nothing, while `symbol:Cart.total` finds what was meant.

| Option | Why not |
|---|---|
| The gateway mixes both into one page | Its lines wouldn't match the query, which breaks the first promise, and cursors would span two queries |
| A client replaces the query | Whoever wanted the uses loses them |
| The suggestion's results come last | Below 50 files, that is a second step |
| **A few come first, labelled** | Chosen. It costs a second search, one after the other, and only for a sure suggestion |

Scripts decided the rest. The exit status stays that of the query as typed, or `if spur search X` would change its meaning. Labels go to stdout, since on stderr
they would part from their results in a pipe, and they start with `#`, which no repository's name can. Where output has no place for a label (`-l` or `-o` in a pipe, `-c`, `--json`), nothing is followed.

## Signing out

A private name stayed in the search box. Emptying the box wasn't enough: the address is a view's whole state, so Back filled it again. Each entry of the history now names
its user, and one of someone who has left becomes the first page. Doing that whenever a session ends was simpler, but a token that runs out would then cost its user their place. So the time of the last sign-out is stored.
A first try stored a flag while signed in. The test that nothing is stored then caught it, and it would also have revived one user's entries once the next had signed in.

## `.gitignore` in a plain folder

Git evaluates the rules, as it does `.gitattributes`: a library's near miss here is a leaked secret. Running git on the folder itself would miss a UTF-16 file, which is what
`echo .env > .gitignore` writes in Windows PowerShell, so git gets decoded copies in a scratch repository. Rules that end in a lone CR silently ignored nothing, until the copies got LF.
The first version asked git about one path at a time, and listing a folder became plainly slower. Now only folders are asked singly, so that `node_modules` isn't walked, and files go in one stream.

## CSV

Quoting a cell doesn't stop `f();=1+1` from becoming a formula. A spreadsheet that splits at `;` sees our quote in the middle of its first field, and ignores it. A `sep=,` line
would be a stray row to every program but Excel. So the text itself gets an apostrophe after the separator. That changes `;++i` too, and JSON Lines remains the exact form.

## Counting lines

Shards could count lines as they count files, but they stop reading a file at its first match, and estimates would need bounds of their own. Clients add up an export instead.
That is exact, runs at low priority and costs pages nothing. It is slow for millions of lines, and can't group by language, which an export doesn't name.

## Filters that keep their other choices

Listing the other repositories means counting the query without its `repo:`. The first version always did, which made a search of a few shards ask all of them.
Now only a reader who has used a filter, or asks, pays for that. Other languages are always counted, since that asks the same shards.

## A user's repositories, by name

The catalog indexes repositories by who may read them, and by name, but not by both. A third index would cost a row for each reader. Sorting all of a caller's is too slow beside millions of
public ones, and walking all names is too slow for a user who reads ten of millions. `readableAfter` tries both with a budget that grows fourfold, so it costs a few times the cheaper.
It hasn't been measured at full size. The worst case is a caller who reads very many, all after a long run of names that they can't read.
