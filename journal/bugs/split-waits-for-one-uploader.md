# A split stood still while one replica couldn't upload

**How it showed.** A model that tested growing a cluster found it. A disk filled in mid-split, and the status gave no reason.

**Cause.** Only a half's first replica took the checkpoints that the split awaited.

**Fix.** Its twin steps in after 10 seconds, and one more for each 4 MiB. If every replica fails, the status says that the split waits for a checkpoint.

**Test.** `TestASplitEndsThoughOneReplicaCanUploadNoCheckpoint`, `TestASplitSaysThatItsOnlyReplicaCanUploadNoCheckpoint`.

**Cost.** On a very slow store a half may be uploaded twice.
