# A plain folder with a `.gitignore` couldn't be pushed under `GIT_LITERAL_PATHSPECS`

**Found by** a tester of the clients.

**How it showed.** With that variable set, as some editors do for what they run, the push failed with git's error.

**Cause.** `git check-ignore` refuses any such way of reading paths, and Spur handed its environment on.

**Fix.** The four variables of that kind are dropped, with those that name a repository.

**Tests.** `TestTheCallersWayOfReadingPathsIsIgnored`.

**Cost.** None.
