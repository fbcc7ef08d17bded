# Projects that awaited deletion failed each pass of permissions

**Found by** a model that read the surveys. Another showed it on real processes, with a mock of GitLab.

**How it showed.** Once someone had joined their group, every pass said that such projects get no new readers. The newcomer read all else.

**Cause.** GitLab lists them for days. The sync had emptied them, so no fetch could come for the grant to follow.

**Fix.** A repository that the sync has emptied counts as in step.

**Test.** `TestOnlyAnEmptiedRepositoryIsInStepThoughNoSourceListsIt`.

**Cost.** None.
