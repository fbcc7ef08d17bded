# A listed project got another's readers by its short name

**Found by** a model that tried a caveat of [the journal](../organisations.md).

**How it showed.** `sub/api` had been pushed through the API, and had a reader. A sync of a GitLab group gave it the commits of `acme/secret/sub/api`, a private copy that the host doesn't call a fork.

**Cause.** A listed project was trusted to be no fork, because its host had named it. That trust also covered the last two parts of its path, which are only tried as an old name.

**Fix.** The trust is for one name: the one that the host or a list gives. Any other repository that has readers needs `--repo`.

**Test.** `TestAListedProjectGetsNoReadersByItsShortName`.

**Cost.** A subgroup's project that is stored under a short name with no source needs `--repo` once.
