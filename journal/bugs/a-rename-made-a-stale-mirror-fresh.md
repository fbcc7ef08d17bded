# A rename made a stale mirror fresh

**Found by** a model that tested mirrors on real processes.

**How it showed.** A mirror's remote was down, and the admin renamed it during a pass. Answers then lacked `stale` for a whole `--stale-after`.

**Cause.** The sync's next report listed the failure under the old name. So the repository got the time of the healthy ones.

**Fix.** The catalog looks such a name up among the former names of that sync's repositories.

**Test.** `TestAStaleMirrorStaysSoUnderANameThatItsSyncHasNotLearned`.

**Cost.** It is a rule of format 6. It doesn't help if another repository takes the old name within that pass.
