# After a loss of `--data`, a repository that had left its list was never stale

**How it showed.** A model that tested syncs and clones took a line out of a list, and emptied `--data`. Another sync had pushed that repository. Nothing updated it again, and no answer said so.

**Cause.** With no record, the pass had no job for it, so its report let go of it.

**Fix.** The report keeps what the server says that this sync checks, and marks it as having left.

**Cost.** None.

**Tests.** `TestWhatAListHasOnlyCheckedIsStaleOnceItLeavesThoughTheRecordsAreLost`.
