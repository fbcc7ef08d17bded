# A split used up the room for files

**Found by** a model that tested [the charges for absent processes](../room-for-files.md). They caused it, so no release has it.

**How it showed.** Twenty owners rewrote their files during a resize from 16 to 128 shards. With the tables at 40%, between 3% and 34% of the pushes got 503.

**Cause.** A process said that it lacked tables whenever one of its replicas wasn't open, and that included a half that it was building. Both twins build at once. So neither counted as up to date, each was charged for every push, and merges paid nothing back.

**Fix.** Only a replica that serves counts, since only those take room.

**Test.** `TestAProcessLacksTablesOnlyForReplicasThatServe` failed before. The finder's script had 41 of 122 pushes refused just before the fix, and none of 115 in each of two runs after it.

**Cost.** A small map for each report.
