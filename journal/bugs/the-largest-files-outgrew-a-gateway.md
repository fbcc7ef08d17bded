# Uploads of the largest files killed a gateway under a cap

**How it showed.** Found by [the run of the worst inputs](../floods-and-worst-inputs.md). With 50 pushes of one file of 100 MiB, the gateway grew by 1.39 GB and died at a cap of 1.5. So it did with lines of 300 MiB.

**Cause.** Such a file is larger than each of its budgets, so it takes the whole of one and goes past it. One file was being parsed while a second was stored and others were read back for the shards, with no bound on those.
A line's text was decoded into a buffer of the line's size.

**Fix.** A line that outgrows its budget keeps that until its file is stored. Its compressed copy is allocated once. A feeder reads bundles of over 32 MiB under a budget of 128. The decoder's buffer ends just past the largest file, and it also takes a line that spells `"content":` in another way.
A shard process, which grew by 1.15 GB in that run, stages one such file at a time in place of two.

**Test.** `TestALineThatOutgrowsItsBudgetIsStoredBeforeTheNextIsParsed`, `TestHugeBundlesAreReadOneAtATimeAndHoldUpNoOther`, `TestAStringIsDecodedOnlyAsFarAsAFileCanGo`, and `TestTheWorstPushes` with `-full`.

**Cost.** A gateway takes lines of over 64 MiB strictly one after another, so more of a crowd of them get 429.
