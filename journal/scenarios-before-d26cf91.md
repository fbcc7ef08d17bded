# The scenarios, before d26cf91

These are the whole runs that [the manual](../docs/performance/scale-failures.md) sums up. `$LAB` is `--server URL --data DIR`. None gave a wrong answer.

## Weak regexes and overload

    taskset -c 0-7 spur up --shards 16 --nodes 4 --replicas 1 --trusted-proxies 127.0.0.1
    spur-lab corpus load $LAB --repos 10000                                  # 1 GB unique
    taskset -c 8-15 spur-lab scenario weak $LAB --phase 5s --seed 1
    taskset -c 8-15 spur-lab scenario shares $LAB --phase 4s --cores 8 --seed 1
    taskset -c 8-15 spur-lab scenario crowd $LAB --phase 10s --seed 1

The machine is an idle 32-vCPU AMD EPYC VM, whose other 16 cores ran a second cluster. `weak` measures the capacity, and plays half of that.
The phases are short, so a p99 is rough. Each column is one run: 2b7f160, and that with one rule more, which let ordinary overload past the window.

| | Goal | 2b7f160 | With that rule |
|---|---|---|---|
| Capacity, searches/s | | 2,455 | 2,353 |
| Refused, and cut short, of about 12,000 from 128 clients that never pause | none | **1, 12: a miss** | **8, 6: a miss** |
| Ordinary p99, ms | | 19 | 21 |
| With 5% weak regexes from many users | within 1.5x | **1.6x: a miss** | 1.4x |
| While one user floods on 200 connections | within 1.5x | **1.9x: a miss** | **just over 1.5x: a miss** |
| Ordinary searches refused or cut short, in either, or straight after overload | none | none | none |
| Good answers at 3x capacity | 80% of capacity | 83% | 85% |
| Cores used by one caller alone, with 5% weak regexes | 90% | 90% | **89%: a miss** |
| Most answers over fewest, of callers on 32 to 256 connections | 1.25x | 1.18x | 1.10x |
| Light users' p99 while 200 users flood | within 1.5x | **4.0x: a miss** | **5.6x: a miss** |
| Light users' p99 while 2,000 addresses flood | within 1.5x | **5.2x: a miss** | **7.3x: a miss** |
| Their searches refused, in either | none | none | none |

Both were built on 96ce5c9. Of a third run, with that rule, only the last rows were kept: 3.3x and 8.2x, with **7 of 3,927 searches refused**.
Floods are of literals, weak regexes, path regexes, large pages, exports and downloads together. The addresses begin as the 200 users end.

## Refusals

    spur-lab scenario refusals $LAB --count 310000 --connections 6 --seed 1

One query in 100 spans lines, and one in 100 is an alternation of 20 to 220 names and hex ids. The goal is under 1 in 100,000 refused or cut short. The client shares the cluster's cores.

| Corpus | Cores | Connections | Refused or cut short |
|---|---|---|---|
| 1 GB (`--repos 10000`), 96ce5c9 | 5 | 6 | 0 of 310,000 |
| 10 GB (`--repos 100000`), stopped after 170 s | 16 | 16 | **392 of 152,720: a miss** |

The five that were printed were all long alternations, which ended with `budget`.

A query that no cluster could afford should get `too_broad` within 200 ms, from under 2% of 2,000 shards. Each of these was sent 20 times to `spur up --shards 2000 --nodes 4 --replicas 1`,
on 5 cores with 0.5 GB (`--repos 5000`), at a load average of 12. All were refused. The shards asked are in the status's slow queries.

| Regex | A page would take | Refused in ms: median, range | Shards asked |
|---|---|---|---|
| `(?s)[a-m].{30}[n-z].{9}\d{5}[q-z]{9}\d` | 18 s | 153, 107 to **233** | 36 |
| `[a-m].{20}[n-z]\d[a-z]\d[a-z]\d[g-z]\d[g-z]\d` | 6.8 s | 133, 97 to 174 | too quick to be listed |
| `[a-m][a-z ]{18}[n-z] [0-9a-f]{3}\d[a-z]\d{7}` | 1.3 s, just over the limit | **300**, 225 to 446 | **2,000** |

## Stalled exports

On 1 GB and 5 cores, at a load average of 11, clients at several addresses asked to export `return`, and read nothing. Another then exported `content:planted_7_here` 20 times.

| Stalled | None | 50, of one caller | 100, of four | 112, of nine |
|---|---|---|---|---|
| Median, ms | 2.2 | 2.9 | 2.4 | **429 after 10 s: a miss** |

The last is the gateway's [memory for exports](../docs/limits.md#shares). A search was still answered, in 4 ms.

## Cores shared with other programs

With a busy loop pinned to each of the cluster's 8 cores, `spur-lab load $LAB --searches 200 --pushes 150 --duration 12s --seed 1` had pushes searchable in 1.9 and 2.0 s at p99, in two runs of 96ce5c9. The search p99 was 296 and 362 ms.

## Bursts

This is one run of 3440c17.

    spur-lab scenario burst $LAB --phase 10s --searches 600 --pushes 100 --seed 1

| For 10 s | Search p99 before, ms | During | From 5 s after | Searchable during, p99 | Refused | Cut short |
|---|---|---|---|---|---|---|
| Twice the searches | 20 | 28 | 26 | 0.3 s | none | none |
| Three times the pushes | 24 | 61 | 25 | 1.6 s | none | 1 of 9,735 |

These bursts stay within the cluster's capacity. At 1,000 searches and 200 pushes a second, where pushes lagged 15 s even before the bursts, 9dd48c6 still refused or cut short 7% to 11% of searches 5 s after them.

## A minified script

    spur-lab scenario minified $LAB --phase 3s --pushes 0 --seed 1

A script of 26 MB in one line is pushed to 200 paths of a private repository, beside 400 searches a second. It is searchable in about 2 s. The first row is four runs of 96ce5c9.

| | Goal | Search p99 |
|---|---|---|
| While it is pushed | within 2x | 1.1x, and **2.1x, 2.6x and 3.9x: a miss** |
| While its reader searches it without pause, at 80 to 100 ms each | within 2x | 0.7x to 1.0x |

## One blob in 500,000 repositories

This was **measured on 3d6f28c and not since**, on a 32-vCPU Intel Xeon VM with heavy other load, so the figures are paired medians.
The corpus is the same, and nothing is pinned. Twenty copies are deleted, put back, rewritten and put back. After each step every shard process is killed,
merges finish, and an export must list exactly the right repositories.

    spur-lab scenario shared $LAB --kill
    spur-lab scenario empty $LAB --locations 10000000

| Median, in ms (goal: within 2x) | Shared | An unshared file |
|---|---|---|
| A search that hits the blob | 1.21 | 1.25 |
| A caller who can read one of 180,000 private copies | 1.23 | 1.25 |
| Delete or put back: acknowledged, searchable | 4.7, 58 | 4.7, 59 |
| Rewrite or put back: acknowledged, searchable | 4.2, 60 | 4.7, 61 |
| The empty file at 10 M locations: a search by its name | 0.85 | 0.92 |
| The same, in one repository | 0.79 | 0.92 |
| The same, delete or put back: acknowledged, searchable | 5.9, 67 | 6.5, 73 |

| Export | Time | Most memory in the gateway | In a shard process |
|---|---|---|---|
| 500,000 locations | 3.1 to 4.1 s | 679 MB | 156 MB |
| 10 M locations | 9.4 to 10.2 s | 653 MB | 273 MB |

The gateway's figure is nearly the same for both, and includes what it kept from loading. The 10 M locations loaded and merged in 35 s.

## A force-push with kills

On 3d6f28c, `scenario force-push --kill` killed the gateway and then the catalog during the upload of 2 M files, and a shard process during indexing. No answer mixed two commits.
The cluster had one gateway and one catalog, so searches failed until they restarted: 6.5% did.
