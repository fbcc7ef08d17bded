# Lost records were not all made good

**Found by** a tester of mirroring.

**How it showed.** Without `--data`, a remote that closed stayed public while its list had a bad line, or while too many had left. So did one with a record of 688d9fc. A named line's renamed repository was emptied. And one that was renamed while it was away came back under both names.

**Cause.** Only the records had a remote's URL. A line's name was taken for a wish to rename. A departed record didn't follow a rename.

**Fix.** The server's `source` gives the place, which is tried by https and then by http. A line with no record keeps the repository that its URL has. A departed record follows its repository.
One that the admin had deleted came back public too, which has [its own page](deleted-repository-came-back-public.md).

**Tests.** `TestARemoteWhoseURLIsNotRecordedStillTurnsPrivate`, `TestANamedLineFollowsARenameWithoutItsRecord`, `TestWhatIsRenamedWhileAwayReturnsUnderOneName`.

**Cost.** In those states, a public repository that was reached by ssh may turn private. A line whose name changes while the records are lost keeps the old one, with a warning.
