# Stages of a scan

## The problem

`index/scan` had one large `request`, whose methods shared the shard being read, the account that work goes on, and one error. That made each change for speed hard to reason about.

## The design

Those three are now arguments, and a scan drives five stages, each of which can reach only those before it: candidates, bounds, verifying, ranking and lines. `job` in `request.go` describes them.
`BenchmarkStages` times each for a hit. For a name in files of 5 KB they took 0.8, 1.0, 2.9, 1.2 and 3.2 µs, in one run on a busy machine.

A first attempt (64ef678) changed 37 files at once, on top of a change that failed a test, and was reverted unmeasured. It came back as 3bebbece, with that change mended. Its answers equal those of 1b70382.

## Not walking a caller's private files

A scan used to walk all of a caller's private locations if that looked cheaper than the private partitions. Sights had made the partitions cheap, so a17e618 dropped the walk, and gained 10%.
It failed `TestAPageStopsEarlyAmongFilesThatWereOncePrivate`. The walk had a second use that nobody had written down: once it was chosen, the partitions of public files with a private copy could go by their public tiers.

| Option | Outcome |
|---|---|
| Go by the private tiers whenever the caller reads anything private | That was a17e618. A page then bounds every candidate that anyone has a private copy of |
| Treat the caller's own docs there as promoted, and probe each | 3bebbece. Finding and probing them was about 6% of the mean query, and 15% of the slowest |
| **Make them a set that the lists are intersected with** | Chosen (2eccacb8). `own.go` explains it |

The profile of the second option also showed an old fault. A list of promoted docs was walked to its end by each stream that began in it, so 40 partitions probed it 20 times over.

## Can audits go?

An audit settles a file's terms in a fixed order, so that [its charge is the same under every plan](charges-blind-to-private-code.md). Since sights hide private files from plans, we tried charging verification wherever it happens (ec6007bd, which the next commit reverts).

`TestWhatTheCallerCannotReadChangesNothing` then failed for all 12 of its seeds. In the ten that we read, the tests of locations or the steps of matchers differed, since private pushes decide how a blob's events lie in runs, and which DFA states other work has built.
Nor was it quicker: 1.08 and 0.94 ms a query on the full shard, against 1.04 and 0.90 with audits. So they stay.
