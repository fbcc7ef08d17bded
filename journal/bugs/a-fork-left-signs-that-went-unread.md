# A fork at a mirror's URL left signs that went unread

**Found by** a model that checked the argument that no such fork can be told apart.

**How it showed.** A repository was renamed or moved to an organisation, and its owner forked it back to the old path. The sync, which had followed the redirect, gave the fork's commits to the original's readers. So it did where a fork replaced a repository with pull requests, or a folder in a list. And a fork that was refused after an absence still deleted the branches that it lacked.

**Cause.** Only an absence counted as a sign, and only new commits as a change.

**Fix.** The record keeps three signs that come with each listing: the redirect, the count of pull requests' refs, and a local folder's birth and remote. If they differ, nothing changes until the user names the repository. A second rename is proved by asking the earlier address.
A tester found three faults in the first version. A fork's own pull requests lifted the doubt, and naming the repository didn't if only a ref had moved. And the same URL under another source knew nothing of it, so a record now inherits from those beside it. One with other `--data` [came later](a-refused-fork-was-forgotten.md). [One case remains](../leaks-that-remain.md#a-fork-that-takes-a-url-unseen).

**Tests.** `TestAForkAtARenamedRepositorysOldURLGetsNoReaders`, `TestAForkThatLacksThePullRequestsGetsNoReaders`, `TestAForksOwnPullRequestsDoNotVouchForIt`, `TestNamingAMirrorEndsTheDoubtThoughOnlyARefHasMoved`, `TestAnotherSourceInTheSameDataKnowsOfAFork`, `TestACopyInAListedFoldersPlaceGetsNoReaders` and `TestAForkAtAnAbsentURLDeletesNoRef`. `TestAURLIsFollowedThroughRenamesAndBack` guards ordinary work.

**Cost.** One more listing when a redirect changes, or a branch moves during its fetch. A shared mirror needs `--repo` once if its host deletes over half of its pull requests between two passes, also if that is its only one.
