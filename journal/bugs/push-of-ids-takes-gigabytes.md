# A push of 100 kB that named stored files took 2 GB

**How it showed.** 1,300 stored files of 1 MB were named by `blob`, at paths that made them Python. The shard process grew from 34 MB to 2.1 GB. Where memory was short, both replicas died
at each restart, since an acknowledged push can't be refused. The review of 688d9fc found it.

**Cause.** Batches and lanes went by the bytes that a push sent. A stored text is read to classify it at a new path, and indexed again if that path's language has definitions.
Each such copy was held until its batch of 4,096 files ended.

**Fix.** Texts are counted where they are read (`shard/texts.go`). Small ones are indexed once they come to 8 MiB. One of 4 MiB or more first waits for its part of 512 MiB that the whole process shares,
whether a push, a merge, an upgrade or a repair reads it. A push that names over 2 MiB to read moves to the lane of large pushes, so small ones don't wait for it.
Weighing the push beforehand wouldn't have been enough alone, since the content may arrive with another push meanwhile.

**Tests.** `TestTextsThatAPushNamesAreIndexedABatchAtATime` and `TestALargeTextWaitsForMemoryAndASmallOneDoesNot`. The push above now grows the process by 168 MB.

**Cost.** A small push looks each of its files up twice more. Files of 100 MiB are indexed one at a time in a process, where two were.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
