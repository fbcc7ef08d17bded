# The web page

**Problem.** The page shows other people's code and paths to a signed-in user, and must ship inside the binary with no build step.

**Where to colour syntax.**

| Option | Measured | Verdict |
|---|---|---|
| chroma, behind an endpoint | 15 ms for a 7 KB Go file; 6 ms and 2.7 MB at each process's start | A page of results would cost the gateway many times what its search does, and anyone could send it text |
| Prism, in the browser | 121 KB for about 50 languages, loaded apart from the page | Chosen. It returns tokens, so no HTML is parsed |

We had expected to use chroma, and dropped it after that one measurement. The price is a generated file in the repository,
and colours that can be wrong where an excerpt starts inside a string.

**No framework.** Five views need one function that builds elements from text. The policy requires Trusted Types and allows
none, so a later `innerHTML` throws. The browser tests fail on any exception or breach of the policy.

**Filters are qualifiers in the query,** not separate state. The URL stays one parameter, an error's column points into what
the user sees, and the box teaches the syntax.

**Who edits the query.** The page first split queries with a regex that was roughly the server's lexer. Removing a chip then turned
`("return  0" OR zz)` into a phrase with one space, and `/proc` with `path:pkg/` into one regex.

| Option | Verdict |
|---|---|
| Port the lexer to JavaScript | Not built. A second copy, of a syntax that was changing that same hour |
| Always quote and group what is added | Not built. Removing a filter can join its neighbours too: `/proc path:a/b pkg/` |
| Edit tokens on the server, and read the result back with the lexer | Chosen. It costs one more round trip for each edit, and one beside each search for the chips |

Where the tokens read back differently, bare literals are quoted; if that doesn't help, the edit is refused. In 12 runs of 10,000 random
queries, built from awkward fragments, no edit changed the rest, and 8 to 19 queries in a run had an edit refused. The editor needed no change
when the rules for quotes inside a term changed.

**A tab names its session.** Tabs share one cookie, so after a sign-out elsewhere a tab that said "admin" was answered as no one.
Asking who is signed in before each request would leave a gap between the two, so each request carries a hash of the cookie that the tab
expects, and the gateway refuses any other. It is a URL parameter and not a header, so "Save link as" on the export link is covered too.
A message between tabs only makes the news arrive sooner. This was reasoned, and no other way was built.

**Export is read before it is saved.** A plain download link streams to disk, but only the last line says whether an export is whole,
and the page never saw it. The price is that the browser holds the whole file first. We didn't measure how large that can be.

**What the tests found.** After signing out, Back showed the private results again: Chromium had kept the whole page in its
back-forward cache, though loading `/` had dropped our own cache. A page is now emptied before the browser keeps it, and reloads when
restored. Scroll padding on the root, meant to keep rows clear of the header, moved the page at each key typed in that header; each target now has a scroll margin.

**Known limits.** Lag, a spent budget, damage, broken exports and an expired snapshot are tested through a
proxy that rewrites answers; missing shards are tested by pausing a real process.
