# Each limit on real processes, and the testers' leads

## The problem

Several paths had paid for their memory or work by a guess. Nobody had then tried the rest at their limits, and the models that tested Spur had left leads that they had no time for.

## The trial

Each case had a new `spur up`, most with one shard process and 256 MiB of cache. Every process but etcd had a `RLIMIT_DATA` of 4 GiB. 16 to 64 users sent each read at once, while a light user searched five times a second.
No process ended, and none logged a panic. The figures are the most resident memory in MiB, from one run.

| Case | Gateway | Catalog | Shards | Outcome |
|---|---|---|---|---|
| Pushing six files of up to 100 MiB: tiny lines, one line, bad UTF-8, random text, 6 million definitions | 466 | 67 | 666 | Held |
| Their searches with 10,000 lines and 100 of context, multi-line patterns, `uses:`, counts, exports, downloads and MCP's reads | 384 | 157 | 794 | Held |
| 55 files of 8 MiB, each one construct nested to its end: pushes, `uses:`, outlines and clicks | 326 | 146 | 291 | Held |
| A push of 5 million files, and its replacement | not apart from the next | 41 | 1,555 | Held |
| 5 million deletions of 4 KiB paths | 1,862 | 98 | 36 | [Fixed](bugs/paths-that-pack-well-were-uncharged.md) |
| 2 million files in one folder, half of them copies: lists, clicks, suggestions, pages with 10,000 locations, counts and exports | 392 | 153 | 839 | Held |
| 800,000 files that have just lost rank | 309 | 69 | 2,084 | [Fixed](bugs/queues-of-scans-had-no-bound.md) |
| A million oversized files | 342 | 47 | 736 | [Fixed](bugs/oversized-files-slowed-every-search.md), but for queries with a qualifier on files |
| One file in 40,000 repositories: counts with 100,000 groups, pages and exports | 781 | 373 | 384 | Held |
| 9,900 refs in scope | 365 | 359 | 182 | [Fixed](bugs/searches-of-all-refs-swamped-the-catalog.md). Of 256 such searches with 32 wildcards, 36 still got 503, and the light user none |
| Teams of 200,000 and of a million, and 300 repositories with 10,000 readers: writes, lists and pushes | 497 | 621 | 77 | Held |
| Users in 20,000 teams | 186 | 595 | 77 | [Fixed since](bugs/many-teams-slowed-each-search.md). Each search read them all, in 0.2 s, and 32 at once got 503. The light user didn't notice. A cache of rights would mend it, but a mistake in one is a leak, and none was tried. `TestAUsersLaterSearchesDoNotReadAllTheirTeamsAgain` is marked |

A push of 80 GiB and a team of 5 million weren't tried.

## Shards that were called missing

**Thirty answers just after a change of leader.** Three zones took pushes and searches. The leader was paused, and a shard process killed within a second of the election.

| Also | fed33ff0 | Now |
|---|---|---|
| Nothing | 0 of 30 trials lacked shards | 0 of 30 |
| One zone's gateways pause at the election | 3 of 14, with 4, 6 and 36 answers, all within 0.8 s of the kill | 0 of 14 |
| Those pause, and the leader doesn't | | 0 of 25 |

So it takes a survivor that has lost its feeder, as in a storm. That fits [the visible epoch that followed a dead twin](bugs/the-visible-epoch-followed-a-dead-twin.md), whose fix covers replicas that a new leader hasn't heard.

**Seed 47401 of [the thirteenth check](promise-checks.md).** Its recorder and its record weren't at hand, so the run itself couldn't be traced. The newest recorder ran that seed on three cores that other work shared: 18 faults of a zone during 5 splits, with 25,824 reads.
Six answers lacked shards, all from a gateway inside a fenced zone, at most 1.1 s after its return. Its oracle first raised nine other alarms, and none once it knew of this release's rules for the roster and for `not_indexed`.
`TestEachZoneIsLostWhileShardsSplit` now has that seed and those faults.

## The other leads

| Lead | Result |
|---|---|
| A panic in other goroutines | [Fixed](bugs/a-panic-in-a-call-ended-the-process.md) for calls, scans and tools |
| A push ignores `If-Match` | [Fixed](bugs/a-push-ignored-if-match.md). The manual now says that an absent repository gets 404 |
| Each push to 10,000 readers takes 1 MB of a catalog's disk | Fixed earlier. After 1,200 and all those teams, the disk had 368 MB |
| Rounds of a count keep their memory, and wait for each other | Not shown: all of 64 counts over 40,000 repositories were answered |
| Many `ref:` terms take much memory | Not shown. A query has at most 32 wildcards |
| Each piece chooses its best lines anew | Not shown: a result of 32 MiB from a 10 MB file took 1.1 s |
| A literal with a newline finds no such path, and has no hint | It has a hint to use a regex, which finds it |
| The vector code ran only with AVX-512 | The tests of lists and matchers pass without it, and without AVX2 |
| A new cluster's gateway logs that etcd has no quorum | Seen in one start of four. Not traced |
| A heavy push has no bound on its wait in an import | Only read. Each step draws anew among those that are ready |
| A count through owners that are all cut off isn't raced | Not shown: with both owners cut from 48 processes, the spare gateway answered all of 146 counts |

## Leads that were tried later

Each is from one run on real processes, on a busy machine, unless it says otherwise.

| Lead | Result |
|---|---|
| Shards go missing while bundles can't be read and a gateway dies (seed 58402) | Not shown: none in two runs with 64 faults and 17,474 reads. The first had other alarms, all for one user of the roster, and the second, whose oracle knows this release's rules, had none that was new |
| A refiling that is forced after 45 s makes shards missing | Not shown with 1.5 million files on one shard, under 48 s of changes. All 616 searches were whole, and another push waited 2.2 s. A full shard has four times as many |
| A process near its top rate doesn't recover from a stall | Not shown at about 70% of that rate. A pause of 1 s failed 353 searches, and none failed in the run's last six seconds |
| Pairs that wake are slow | Not shown: after 15 s, the slowest search took 108 ms. They were the only two processes, and for the pause's first 2.6 s searches got a late 429 or 503 |
| A heavy push has no bound on its wait in an import | Of 187 pushes from 24 pushers, the median took 3.2 s and the slowest 9.6 |
| A push with 20,000 odd extensions holds up others' large pushes | Not shown: 3.7 s beside it, and 1.8 alone |
| Every part of a split result has `more_locations` | Not shown |
| A cursor skips files in silence, and copies of unknown size are charged wrongly | Their scripts no longer show either |

Not tried: `budget` in a wide cluster with no fault, the bounds of estimated counts, the order in mid-embargo, a wide cluster with three replicas, and an unsigned cursor followed by a removal.

## Do the tests fail without their fixes?

Most use code that fed33ff0 lacks. So at each fix's commit, a script gave the changed functions their earlier bodies. Where that didn't compile, the fix was taken out by an edit.
Each fix that was tried so had a test that failed, with three exceptions. `TestCopiesOfUnchangedFilesNeedNoShard` passed, since its fix couldn't be taken out that way. `TestOneOwnerLeavesRoomForTheFilesOfOthers` and `TestAnOwnersDeletionsLeaveRoomForTheFilesOfOthers` ended in a panic, probably the script's limit of 90 s, before any assertion failed.
