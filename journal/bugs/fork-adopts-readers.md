# A fork took the readers of a repository without a source

**Found by** the review of 688d9fc.

**How it showed.** A private repository had come through the API. A fork's push took it over, and its readers saw the fork's own commits.

**Cause.** A fork holds the indexed commit, and only public repositories were guarded against that.

**Fix.** One with readers needs `--repo`, a name in a list, or a listing that calls it no fork. At the very commit a push succeeds, but records no source, since a fresh fork is at that commit too. A token that can only push isn't shown readers, and assumes some.

**Tests.** `TestAForkGetsNoReadersOfARepositoryWithoutASource`.

**Cost.** The true source has to say so once.
