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

## With watches and twins' copies

These ran in the same way, but each commit's own `spur-lab` drove it, and the real shards had 10 s. Each cell has three runs with writes. The two pairs of columns ran at different times.

| p50; p99, ms | bb5efe47 | 746598de | 5d20ddae | e2079a04 |
|---|---|---|---|---|
| Stand-ins | 305; endless, 169; 594, 58; 208 | 81; 260, 100; 365, 202; 739 | 91; 299, 65; 210, 60; 202 | 80; 290, 84; 276, 99; 516 |
| 48 real shards | 12; 67, 9.8; 56, 7.5; 45 | 9.6; 53, 8.5; 46, 13; 65 | 9.5; 52, 7.8; 46, 7.6; 43 | 8.0; 43, 7.5; 37, 38; 163 |
| Seconds for which the host took its cores | 49, 52, 1 | 14, 5, 14 | 46, 5, 2 | 7, 2, 128 |

On 48 shards the runs follow the host's noise, and the calm ones are no slower. **On the stand-ins with writes, each run of 746598de and e2079a04 that lost under 10 s was slower:** 276 to 365 ms at p99, against 202 to 210 for the others. Searches alone had 132 to 197 there, against 124 to 144.
We didn't find the cause. The stand-ins use two thirds of the machine, and [a third of their tail is their own garbage collection](cheaper-calls.md).

## With hints in one round, and cheaper calls

These ran as the last table's did. [Searches for hints](bugs/hints-were-the-slowest-searches.md) had been about a third of both tails, and may be what that table's stand-ins showed.

| p50; p99 with writes, ms | c81d0b10 | 9e64ed21 | 5d20ddae | 9e64ed21 |
|---|---|---|---|---|
| Stand-ins | 101; 331, 84; 287, 435; endless | 60; 159, endless, 199; 544 | 74; 256, 90; 319, 106; 331 | 72; 221, 68; 184, 60; 167 |
| 48 real shards | 7.6; 39, 540; endless, 19; 94 | 7.5; 25, 12; 47, 8.0; 26 | 11; 55, 8.3; 46, 7.9; 42 | 7.5; 28, 6.9; 23, 7.7; 27 |
| Seconds for which the host took its cores | 10, 425, 225 | 5, 932, 126 | 14, 37, 41 | 24, 9, 12 |

The host starved two of the first three pairs: in its worst run, 9e64ed21 gave up 97% of the stand-ins' searches. Beside 5d20ddae, the median p99 is 58% on the stand-ins, **where the goal is half,** and 59% on 48 shards. 5d20ddae's runs lost more to the host in two of the three pairs.
Three more runs of 9e64ed21 on 48 shards had 9.6; 43, 8.7; 36 and 7.3; 25. 3d6f28c's `spur-lab` has no such command, so [its comparison](the-slowest-part.md#the-two-regressions-on-one-machine) is a smaller one.
