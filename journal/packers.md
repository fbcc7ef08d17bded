# Packers, and what an import costs

## The problem

On the standard cluster, d26cf91's write to the store took 1.6 s at the median with 32 gateways. With 8, the slowest 1% of pushes were acknowledged in 1.7 s.
Its first import ran at 48,000 files a second, with the busiest gateways and Garage hosts near 90%.

This is the CPU that three Garage hosts took together, on busy cores of an AMD EPYC, with `deploy/garage.toml`'s syncs and block size:

| Request | HEAD | GET of 2 KB in 1 MB | PUT of 2 KB | 20 KB | 300 KB | 1 MB | 3 MB | 8 MB |
|---|---|---|---|---|---|---|---|---|
| ms | 0.5 | 4.5 | 10 | 28 | 41 | 57 | 91 | 233 |

So a PUT is about 30 ms, and 22 ms for each MB. The peak's bytes are 10 MB a second, or a fifth of a core. Its requests were the load: each gateway made at least four groups a second, of two objects each.

## Packers

Gateways send their small pushes' parts to a few of their number. `BenchmarkGateways` sent 500 pushes a second to that Garage, once each way:

| Gateways | Objects a second, before | After | Acknowledged p50 / p99, ms, before | After |
|---|---|---|---|---|
| 4 | 79 | 78 | 133 / 268 | 135 / 269 |
| 16 | 189 | 82 | 174 / 372 | 126 / 256 |
| 32 | 351 | 81 | 255 / 935 | 131 / 265 |

The leader's looks for objects, and the feeders' reads of bundles, fall with the objects.

| Option | Why not |
|---|---|
| Space each gateway's groups by the number of gateways | At 32, the peak would wait 0.8 s for its group |
| Forward the whole request | Parsing, the tree's cache and the client's connection would move too. A hung-up client can be seen only where it is connected |
| One packer | Its failure would delay every push, and it would have to take an import's 400 MB a second |
| Give a packer up after a fixed time | A slow store would send every gateway back to its own groups, which makes it slower. So a packer is given up only if it ignores a ping, or can't read the marker while the sender can |
| A bundle and its runs in one object | A tree lives for years and a bundle for an hour, so each would have to be repacked |

**Taken back.** Each S3 write is looked for at every other endpoint, which on 14 hosts adds 6 ms to a PUT's 30, and waits for the slowest of 13. c635154b asked only two for 5 s after all had agreed, which left 3 requests of 14.
Three endpoints that turned to one wrong bucket within those seconds could then have taken a write, so it was reverted. A store of many more hosts should stand behind one URL.

## An import

`spur-lab corpus load --repos 5000` has 385,000 files and 2.8 GB, of which 640 MB is sent and 220 MB stored. It went, compressed, through one gateway and that Garage to 500 shards in one replica.
All shared five busy cores, so CPU time is the measure, and it is about twice an idle core's. The ranges are of three runs.

| Role | CPU a file | At 240,000 files a second | The standard cluster has |
|---|---|---|---|
| The loader | 55 to 65 µs | 13 to 16 cores | 16 |
| Gateways | 64 to 71 µs | 15 to 17 | 32 to 128 |
| Garage | 46 to 61 µs | 11 to 15 | 28 |
| Each replica | 206 to 222 µs | 99 to 107, for two | 500 |

**The gateway's roofline** is one pass each to decompress, unquote, hash, compress and sign the sent bytes. Those are 50% of its profile: 8, 7, 3, 30 and 3. Compressing a slice of one or two files is the largest part, and each byte that it saves is stored three times.
**The store's** is 0.57 KB a file, or 3 cores at the target. The rest is requests: in an import each gateway is its own packer, so its groups are spaced by the number of packers, for about 100 a second in all.

| Change | Gain, alone |
|---|---|
| A push carries its repository's settings, and a fresh load doesn't look first | One request and one command for a repository, in place of three and two |
| Concurrent pushes share their lookups | 24,900 calls to 8 processes became 5,100. In a wide cluster each named file was a call, and these now go through the owners of ranges too |
| Small pushes take a pooled buffer, and don't grow one | It was 31% of the gateway's garbage. The gain in CPU is within the noise |
| The loader remembers shared files' ids, sends forks beside origins, and balances its parts | Not measured alone. It had written and hashed every file that it only named, which is four fifths of the bytes |
| The client reuses compressors, and gives the header a frame of its own | Not measured alone. A gateway had decoded the first 128 KB twice |

Settings ride only on the push that creates the repository. On a later push they would need an embargo, and a wait for searches to see them. Ignoring them there would show the files to other readers than the sender named, so that is refused.
The loader's ids could have been cached in gateways instead, but a blob that had died would then have been accepted for some seconds.

## On real machines

One import of 40,000 repositories went from 3 clients through 8 gateways and Garage to 1,008 shards, at 01608fa4. It was searchable in 28 s: 97,000 files and 136 unique MB a second, of a target of 240,000 files.
At one gateway, a push spent 1.39 s on the store, of which the write was 0.86 s, then 0.63 s in the catalog, and none in line.
The first 10 s sent 330 MB a second. That is about all that the clients' 12 cores can generate, and also what 8 gateways can write with four groups of 8 MiB each under way, so the run can't tell those from Garage's own limit.
Letting full groups have more writes is the next thing to try.

## The leader's checks

Each push had its own check of the store, whose requests were merged only while they happened to overlap. The pushes of a group name the same objects, and now share one check.
In a flood of tiny pushes the catalog's CPU for each fell from 425 and 451 µs to 359 and 318, on busy cores. Halving the time that an entry allows for each command gave nothing that could be told from the noise, and was left out.
