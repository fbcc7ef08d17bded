# A repository inside another, or under a hidden folder, is left out

**Found by** a tester of the clients.

**How it showed.** `spur push` of a folder found neither, and gave no notice, though the manual said "at any depth".

**Cause.** The search stops at a repository, and skips hidden folders.

**Fix.** None was tried. `TestDiscover` pins both as intended, since such folders often hold dependencies and caches. The manual now says so, which is no fix.

**Tests.** `TestRepositoriesAreFoundAtAnyDepth` is marked as expected to fail.

**Cost.** None.
