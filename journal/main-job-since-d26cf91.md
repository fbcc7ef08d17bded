# The main job on a small cluster, since d26cf91

Each comparison ran both commits three times, in turn, on a virtual machine of 32 AMD EPYC cores. d26cf91's `spur-lab` drove both, with signed-in callers and 30% private code. The first load ages the shards, and the second is the peak. No answer was wrong.

    spur up --data DIR --shards 48 --nodes 4 --catalogs 3 --etcd-members 3 &
    LAB="--server http://127.0.0.1:7070 --data DIR"
    spur-lab corpus load $LAB --repos 3000
    spur-lab load $LAB --duration 15s --searches 20 --pushes 500
    spur-lab load $LAB --duration 20s

| Host, and the last load's seed | Commit | Search p50, ms | Search p99, ms | Acknowledged p99, s | Searchable p99, s |
|---|---|---|---|---|---|
| Quiet, 2 | d26cf91 | 19, 18, 18 | 119, 106, 115 | 0.20, 0.18, 0.20 | 1.5, 1.1, 1.7 |
| | a8b4536 | 15, 13, 12 | 100, 76, 73 | 0.27, 0.17, 0.21 | 1.0, 0.8, 0.7 |
| Busy, 12 | d26cf91 | 28, 31, 28 | 179, 173, 157 | 1.7, 2.2, 1.7 | 5.2, 6.4, 5.3 |
| | 361fb40 | 27, 23, 15 | 247, 182, 81 | **11.6, 9.3,** 0.9 | **12.2, 10.3,** 2.0 |
| Busy in the first run only, 12 | d26cf91 | 34, 24, 21 | 167, 149, 119 | 2.5, 1.1, 0.7 | 7.0, 4.1, 2.8 |
| | 25c50cb | 15, 19, 17 | 81, 95, 82 | 1.2, **7.3, 3.3** | 2.9, 8.7, 4.4 |

On the busy host, the cores waited for other tenants for 33, 30 and 19 s in d26cf91's runs, and 57, 29 and 6 s in the others. So only the middle pair is like for like. On the quiet host they waited under 2 s.

**Where the shards barely keep up, the slowest pushes now wait far longer.** In the worst run the load generator also dropped 2% of its pushes.
It was [the first](holding-pushes-back.md) of two suspects, which are both in [the budget for pushes](one-budget-for-pushes.md):

- The backlog is bounded at about two seconds, and d26cf91 carried this load with a median lag of 1.9 to 2.7 s. Owners take turns, so the busiest would bear all of the delay.
- 21e01c6 spaces the turns of pushes while searches wait for a core, which doesn't help if it is the shards that took the cores.

## From 1b70382 to eac52b14

The method is the same, with seeds 21 and 22, on a quiet host. 1b70382's `spur-lab` drove both.

| Commit | Search p50, ms | Search p99, ms | Acknowledged p99, s | Searchable p99, s | CPU of a whole run, s |
|---|---|---|---|---|---|
| 1b70382 | 15, 17, 15 | 78, 94, 80 | 1.3, 3.9, 1.2 | 2.1, 4.4, 1.6 | 1,143, 1,148, 1,086 |
| eac52b14 | 11, 11, 9 | 53, 54, 48 | 0.18, 0.15, 0.13 | 0.44, 0.39, 0.33 | 897, 927, 880 |

With seeds 31 and 32, d95aab68 had a search p99 of 69, 50 and 48 ms against 1b70382's 117, 93 and 59, and acknowledged in 0.13 to 0.18 s against 1.3 to 10. The host was busy in the first pair.

## From 42a7b6e1 to ebb582b8

The method is the same, with seeds 41 and 42 and four runs of each. The cores waited for other tenants for 15, 9, 6 and 4 s in the older commit's runs, and for 10, 4, 1 and 2 s in the newer one's, which favours it.

| Commit | Search p50, ms | Search p99, ms | Acknowledged p99, s | Searchable p99, s | CPU of a whole run, s |
|---|---|---|---|---|---|
| 42a7b6e1 | 15, 12, 12, 11 | 70, 57, 67, 55 | 0.23, 0.18, 0.20, 0.18 | 0.59, 0.50, 0.55, 0.52 | 989, 937, 929, 898 |
| ebb582b8 | 12, 10, 9, 9 | 63, 48, 44, 46 | 0.20, 0.12, 0.13, 0.14 | 0.51, 0.32, 0.33, 0.34 | 916, 897, 863, 868 |

## From 483bcdae to 5a69809d

The method is the same, with seeds 61 and 62 and four runs of each. The cores waited for other tenants for 165, 0.6, 0.4 and 3 s in the older commit's runs, and for 135, 0.4, 0.9 and 1 s in the newer one's.

| Commit | Search p50, ms | Search p99, ms | Acknowledged p99, s | Searchable p99, s | CPU of a whole run, s |
|---|---|---|---|---|---|
| 483bcdae | 28, 9, 9, 11 | 245, 43, 43, 54 | 2.1, 0.12, 0.11, 0.15 | 5.7, 0.38, 0.34, 0.52 | 1,029, 802, 812, 901 |
| 5a69809d | 26, 8, 9, 9 | 215, 36, 43, 49 | 0.59, 0.11, 0.14, 0.20 | 3.7, 0.28, 0.44, 0.57 | 960, 788, 842, 865 |

The two are level. The newer commit's slowest pushes were quicker in the first two pairs, and slower in the last two.
