# A bad long path ended the shard process

**Found by** a tester of [the fix that keeps long paths on disk](stored-paths-add-up-in-memory.md), before its release.

**How it showed.** A replica's file of long paths went bad while it ran, and a small push then named one of those files again. The process panicked, and took its other shards with it until it was restarted. No answer was wrong.

**Cause.** Before a small push is staged, the process asks how much stored text it names. That compares paths, and ran outside the guard that turns a bad read into an error, since it used to read only memory.

**Fix.** It runs inside the guard. Staging then meets the same damage, and the replica is mended.

**Test.** `TestABadLongPathIsDamage`, for a push that names that file again.

**Cost.** One deferred call for each slice.
