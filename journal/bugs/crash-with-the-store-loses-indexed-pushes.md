# A crash that also loses the store loses indexed pushes

This is open.

**Found by** a model that followed the manual. All machines were killed, and an empty store was adopted. Each repository with a push in the last 30 seconds was damaged, though that push had been searched. The manual had said that only pushes which no shard had indexed are lost.

**Cause.** A replica keeps new content in memory, and saves it every 30 seconds. After a crash it reads the rest from the store's bundles.

**No fix was built.** It was found too late to measure one.

| Option | Its trouble |
|---|---|
| Save more often | It only narrows the window |
| Save before a push is searchable | Every push would wait for new files and several syncs on each of its shards |
| Log each slice on the replica's disk | The likeliest. It needs a new file format, and a sync for each group of pushes to outlast a power cut |

The manual now gives this loss, and says to stop the shards gracefully. `TestAnIndexedPushOutlastsACrashThatLosesTheStore` is marked.
