# A flood of small pushes waited in memory

**How it showed.** On 32 cores, 900 connections that pushed 360 kB each grew a gateway by about 1,100 MB, against a goal of 1,000.

**Cause.** A gateway had 32 turns for each core, so all 900 pushes left the line and had their bodies read, only to wait for a core or for their group.
A heap profile had 250 MB of chunks, since each took a pooled buffer of 1.1 MiB, 245 MB of parsed content, and 85 MB of bodies as they had arrived.
The caches of bundles and slices, which fill within seconds at this rate, added 200 MB.

**Fix.** A gateway has at most 128 turns, and small pushes share 128 MiB, not 384. Chunks' buffers come in four sizes.
A push gives back its body once that is in a chunk, the chunk once it is parsed, and the rest once it is stored.
Smaller buffers and a pool of 224 MiB alone left 953 to 992 MB.

**Test.** `TestAFloodFailsNoSearchOfALightUser/pushes_of_360_kB`, on 32 cores, old and new alternately:

| | Growth in MB | Pushes answered |
|---|---|---|
| Before (4749affa) | 1,129, 1,186, 1,085 | 14,772, 12,895, 13,277 |
| After | 746, 751, 771 | 16,961, 16,008, 15,837 |

**Pushes of 1 MB,** with `-full`, still grew the gateway by 1,043 to 1,085 MB on 32 cores. A push lost its turn after 100 ms of waiting for memory, so all 1,024 came to wait there, with three buffers each.
These runs had `GOMAXPROCS=32` on five busy cores:

| | Growth in MB |
|---|---|
| Before | 1,351 |
| A push keeps its turn while it waits for memory, and more groups are written at once | 1,076 |
| And bodies wait in 48 MiB, not 128 | 922 to 1,272, in four runs |
| And a push waits before it takes any buffer, and there are 8 compressors, not one for each core | 836, 853, 863 |
