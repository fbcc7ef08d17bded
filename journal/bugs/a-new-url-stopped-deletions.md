# A sync's new URL stopped its deletions

**Found by** a model that tested permissions.

**How it showed.** After `--gitea URL/acme` became `--gitea URL`, deleted repositories stayed searchable, weren't stale, and held their names.

**Cause.** Only the sync that pushed a repository's last commit could delete it. The new one dropped its checks in silence.

**Fix.** A repository with a host's id also belongs to the sync that checks it (`inherited`). Any other sync's repository that leaves stays checked, and so turns stale. Rewriting the origin instead would have had two overlapping syncs write it in every pass.

**Tests.** `TestASyncWithANewURLDeletesWhatTheOldOnePushed` and `TestWhatLeavesAListThatHasMovedIsStale`.

**Cost.** None was measured.
