# Uses of a name, and outlines

## The problem

A whole-word search for one method of gin gave 60 lines, of which one was a call. The rest were comments, strings, manuals and tests. And a reader
who wanted one function had to take the rest of its file, since nothing knew where a definition ends. Stored formats were not to change.

## Names come from the one lexer

The lexer that finds definitions already skips comments and strings. It entered an interpolation only to find the string's end, and skipped f-strings, heredocs
and directives whole. Given a `nameReader`, it now reads the code in those too. `Find` never has one, so what is stored is the same: on 96 MB of 14
repositories its answers have the same checksum as at 483bcdae.

The first version tested for that reader at each byte of a string, and `Find`'s benchmark took 8 to 36% longer. With the plain loop in a function of its own,
those 96 MB take 221, 229 and 335 ms, against 240, 245 and 234 before. The machine was busy.

## How a search finds uses

| Option | For and against |
|---|---|
| Lists of the words in code, or the lexer's state at each block | A use would cost what a word does. It needs a new format and slower indexing, so it wasn't built. **It is the next step** |
| Make a token of every word of a candidate | 143 to 225 MB/s |
| **Skim: make tokens only at a quote, a slash or the like, and where the name's bytes occur** | 585 MB/s in Go, 609 in C and 848 in Java. Python has 297 and TypeScript 237, since the tokens before a quote or a slash matter there |
| First rule a file out from its blocks alone, where a comment is sure whatever came before | Built, and reverted in the next commit, "Revert ruling out a use from its blocks alone". See below |

The term is planned as `\bName\b` in exact case, so the lists of whole words narrow it, even for `i`. A file that has the word is read whole, and lexed up to its first use.

The last option should have been a large gain, since the slow names are those that are mostly prose, such as `ready`. It took a page from 14.1 and 15.1 ms of CPU
to 11.1 and 13.1, and the p99 from 340 and 423 ms to 319 and 359. It refused 5 of 10 words of prose in place of 8. Four fifths of those names' time still
went to the files that it couldn't rule out. That wasn't worth an argument for each grammar, in which random texts had already found one hole.

**Lines.** A file's lines are collected from its whole text, as those of a pattern that spans lines are, and only the uses that a piece can show are listed. At first each piece made tokens of
all the uses before it. Letting the caller say from where it wants the next took an export of 1.5 million uses in one file from 22 s to 3.6 s, where the plain word takes 2.7 s. A search in one line of 90 MB
went from 2.8 s to 0.1 s. Each piece still skims from the file's start.

**Charges.** An audit pays for the text and for lexing it, by the language of the caller's best location, and then of the next if that has no use. Which copy holds a grammar's
definitions depends on private pushes, so the text is charged whether or not it was at hand.

**Other languages.** Matching the whole word there would bring the manuals back, so the term finds nothing, as `symbol:` does, with the same hints.

**`uses:` is also YAML.** Workflows are full of `uses: actions/checkout`. With no value it stays text, and a value that is no name is refused with the quoted text as its suggestion.

## Where a definition ends

Teaching each grammar's rules to note ends would have slowed indexing. One more walk over the tokens does it for all of them: a definition lasts through every
bracket that opens after its name, so only the tokens at its own level need a rule.

## Beside each language's own tools

`TestAgreesWithAnOracle` asks for each name of each file. "Names" counts those pairs, and how many had other lines than the oracle's. These are first runs, on code that no rule had been fitted to.

| Oracle | Code | Names that differ | End lines that differ |
|---|---|---|---|
| `go/scanner`, `go/parser` | restic, cli/cli, etcd | 0 of 253,257 | 0 of 27,089 |
| | Go 1.26's own source | 0 of 850,686 | 2 of 319,954 |
| Python 3.13's `tokenize`, `ast` | scrapy, celery, sphinx, sqlalchemy | 0 of 302,959 | 0 of 78,378 |
| | Its library | 0 of 286,333 | 2 of 90,776 |
| TypeScript 5's parser | excalidraw's `.ts` | 0 of 43,416 | 0 of 5,464 |
| | Its `.tsx` | 697 of 36,581 | 0 of 2,696 |
| PHP's tokenizer | composer | 0 of 51,588 | |
| Ruby's Prism | sinatra | 43 of 8,293 | 0 of 1,163 |
| | Ruby's library | 71 of 53,391 | 3 of 10,300 |
| Universal Ctags 5.9 | Parts of curl, Qt, Spring and ASP.NET Core | | 2 of 20,175 |

- Python's tokenizer calls the `r` of `f"{a!r}"` a name. Spur doesn't, and the oracle drops it.
- In JSX, prose counts as code, and `aria-label` is two names. Without those two causes, one name differs.
  A quote or a slash in such prose used to hide the code after it, as in `<p>No "{query}"</p>`. That is now read where a tag ends shortly before, and a closing tag comes next.
- Ruby's were the data after `__END__`, `?\t`, `"#@a"`, and a regex of several lines after `if`. None differs now.
- A generic alias of Go is a `type`, since kinds are stored. Where kinds differed from Ctags's, those that were read were its mistakes, such as a record for a method.
- Rust, Kotlin, Swift, Scala and shell have no oracle. Their end lines, and PHP's, were compared with the indentation of formatted code: 74 of 24,935 differed, and in a model-labelled
  sample of 33 the indentation was at fault, mostly in strings. Names in those five, in C, C# and Java, and in Vue's and Svelte's markup have only unit tests.

## After the lexer learnt JSX

| Oracle | Code | Names that differ |
|---|---|---|
| TypeScript's parser | excalidraw's `.tsx`, after one fix that it prompted | 0 of 36,130 |
| | Svelte's `.js` | 0 of 89,194 |
| PHP's tokenizer | Guzzle | 0 of 15,404 |
| Ruby's Ripper | Ruby 3.1's library | 2 of 63,336, in `?\M-a` |
| tree-sitter | Gson | 0 of 23,236 |
| | KotlinPoet | 1 of 7,977 |
| | Swift Argument Parser | 3 of 7,142 |
| | Spectre.Console | 42 of 23,715 |
| | ripgrep | 150 of 13,299 |

In a model-labelled sample of the last four, the differences were the words of directives, tree-sitter's own mistakes, and the names that Rust's formats capture, which it doesn't know.
In 440 shell scripts, the same functions were found before and after. C, Vue and Svelte's markup still have only unit tests.
