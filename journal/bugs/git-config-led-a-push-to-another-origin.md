# With `GIT_CONFIG` exported, a push published another clone's code

**How it showed.** A model that compared Spur with git's documentation exported `GIT_CONFIG`. One push wrote its origin's URL, with the password, into the user's settings. The next push, of a public clone, fetched from there.

**Cause.** `git config` writes to the file that this variable names, and every scratch repository called its remote by one name.

**Fix.** Git is run without the variable, and the remote's name is random. [Nothing that is fetched is indexed](../evidence-for-readers.md) in any case.

**Cost.** None.

**Tests.** `TestGitConfigLeadsNoPushToAnotherOriginAndGetsNoPassword`.
