# A glob that begins with **/ matched inside a name

**Found by** the review of 688d9fc.

**How it showed.** `-path:**/test/**` hid `latest/b.txt` in a complete answer, and `path:**/cart.go` found `go_cart.go`.

**Cause.** `**/` became an optional run of folders, which matches nothing at any place in a glob that isn't anchored. Beside braces, it was guessed whether a folder began there.

**Fix.** A leading `**/` is the path's start or a slash. Braces that touch a `**` or could give a leading `/` are written out first, into at most 256 globs.

**Tests.** `TestGlobsAgreeWithAPlainMatcher`, on seeded globs and paths.

**Cost.** A glob of over 256 such choices is refused.
