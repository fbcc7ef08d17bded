# A hidden work tree that lost its `.git` joined the plain folder above

**Found by** a tester of the clients.

**How it showed.** `site/.deps/x` was pushed by its path, private, and lost its `.git`. `spur push site` put its files in the public `site`, with no notice.

**Cause.** The search doesn't enter hidden folders, so the server's list was never asked about a path in one.

**Fix.** The paths in hidden folders that the server has as git repositories are left out of the listing, and the notice names one. It is no error, since the push of `site` never covered it.

**What that left.** A token that can only push has no list, and `spur up` reads it every 30 s. Looking up each hidden folder by name would take thousands of requests for one cache, and miss any name that `--repo` gave.
A tester of the fixes to pushing added that such a token misses a clone in a visible folder too, and that a hidden clone that was never pushed leaves no record at all.
That tester also had `spur up` publish such a clone during a plain `rm -rf`, which removed `.git` first and then took seconds. So it did with one that had taken the folder's path, and been refused.
A follower could remember each path at which it saw a `.git`. That wasn't built at first: it would freeze a folder that is moved back, and disagree with every other pusher. [A later fix](deleted-clone-is-published.md) avoids both, and tells what stays open.

**Tests.** `TestAHiddenWorkTreeWithoutItsGitFolderIsNoPartOfAPlainFolder`.

**Cost.** Each hidden folder is compared with the server's paths, in memory. It wasn't timed.
