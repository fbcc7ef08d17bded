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

**What the tests found.** After signing out, Back showed the private results again: Chromium had kept the whole page in its
back-forward cache, though loading `/` had dropped our own cache. A page restored that way now reloads.

**Known limits.** "Show more matching lines" and "Show more places" search again, perhaps at a newer snapshot, and use the
answer only if the file's content is the same. Lag, a spent budget and an expired snapshot are tested through a
proxy that rewrites answers; missing shards are tested by pausing a real process.
