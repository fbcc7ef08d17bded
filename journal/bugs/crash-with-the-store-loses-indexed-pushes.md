# A crash that also loses the store loses indexed pushes

**Found by** a model that followed the manual. All machines were killed, and an empty store was adopted. Each repository with a push in the last 30 seconds was damaged, though that push had been searched. The manual had said that only pushes which no shard had indexed are lost.

**Cause.** A replica keeps new content in memory, and saves it every 30 seconds. After a crash it read the rest from the store's bundles.

**Fix.** Each replica has [a write-ahead log of its slices](../../docs/formats/shard.md#the-slice-log), which it syncs before a push counts as staged, and reads before the store.
That also replaced the process's cache of the slices that it had staged last.

| Also weighed | Its trouble |
|---|---|
| Save more often | It only narrows the window |
| Save before a push is searchable | Every push would wait for new files and several syncs on each of its shards |
| One log for a whole process | Fewer syncs. But one blocked replica would keep the others' deleted content, and a slice would [outlive its replica](a-slice-outlived-its-replica.md) |

A disk that refuses the write doesn't hold the push up. The promise is for disks that are well, and the store still has its copy.

**Test.** `TestAnIndexedPushOutlastsACrashThatLosesTheStore`, `TestASliceStaysUntilASaveHasAllItsPushes` and `TestATornOrSpoiltSliceIsLeftToTheStoreAndLoggedAgain`. They kill processes. None cuts the power, so none shows the sync.

**Cost.** Up to one sync for each push on each replica that it touches, and a stalled disk now makes that replica lag at once. On `spur up --shards 8`, in two runs on a very busy machine:

| | Before | After |
|---|---|---|
| `spur push --wait` of three small files, the median of 41 | 107 and 136 ms | 112 and 155 ms |
| The same for Go's source, 124 MB | 3.7 and 4.9 s | 3.5 and 4.2 s |
| More disk for that, until the next save | | 68 MB |
