# A clone's origin was asked otherwise than git would ask it

**How it showed.** A reader of the code compared `git ls-remote` with `spur push` on the real binary. With two `insteadOf` settings, of which the second matched the first one's result, readers got a fork's commit. And a login's header reached a server that the clone kept it from, by an empty `http.extraHeader` or by `http.followRedirects=false`.

**Cause.** The scratch repository was given a URL that git had rewritten already, and rewrote it again. Of the clone's settings it took those that add a login, and not those that hold one back.

**Fix.** The scratch repository reaches the URL through an alias, which uses up git's one rewrite. It takes those two settings too.

**Test.** `TestOriginsURLIsRewrittenOnlyOnce`, `TestNoLoginGoesWhereTheCloneWouldNotSendIt`.

**Cost.** One more git command each time that an origin is asked.
