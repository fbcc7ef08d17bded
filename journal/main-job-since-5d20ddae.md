# The main job since 5d20ddae

5d20ddae and a584dcce ran in turn, three times each, on a virtual machine of 32 AMD EPYC cores. 5d20ddae's `spur-lab` drove both, with signed-in callers, private code, 400 searches and 500 pushes a second, and no zones.

    spur-lab width stand-ins bin/spur --duration 8s --repos 600
    spur-lab width real bin/spur --repos 2000 --duration 12s --processes 4 --shards 48

| p50; p99, ms | 5d20ddae | a584dcce |
|---|---|---|
| Stand-ins, searches alone | 56; 218, 39; 165, 46; 151 | 38; 146, 38; 134, 142; endless |
| Stand-ins, with writes | 79; 241, 59; 187, 332; endless | 61; 216, 69; 260, 291; endless |
| 48 real shards, searches alone | 4.6; 16, 5.1; 17, 6.0; 21 | 4.3; 16, 5.3; 19, 4.5; 16 |
| 48 real shards, with writes | 9.4; 52, 21; 96, 9.1; 48 | 8.5; 51, 16; 83, 8.5; 50 |
| Seconds for which the host took its cores | 10, 76, 92 | 4, 69, 195 |

In the third pair the host took so much that 13% and 15% of the stand-ins' searches were given up. No difference between the commits is larger than that between their runs.
Nothing that landed was meant to shorten this wait: [relays didn't beat owners](relays-or-owners.md), and [the summary](shard-summaries.md) is only a prototype.
