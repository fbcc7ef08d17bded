# Taking searches off the leader

## The problem

Every search began at the catalogs' leader, since only it gave [provisional answers](provisional-begin.md). [At the full width](a-thousand-machines.md#the-third-run), beginning took 10 ms at the median and 80 at p99.
The leader held back from the moment that it proposed an entry until it had applied it, and only about half of searches began provisionally.

At 8b12b132, on real machines at the peak, the leader served 2,050 calls a second on 0.98 cores, and a follower 610 on 0.56. The three witnesses served 2,940 together, nearly as many as the catalogs.
The profiles were flat. No handler had over a sixth, and the tunnels took two thirds as much again as the programs. So we cut waits and calls, and not code.

## Options

| Option | Outcome |
|---|---|
| Followers guess as the leader did | Not enough. They would hold back, or be wrong, whenever an entry is on its way in |
| Gateways make the view from the log that they follow | Not built. They get each entry a hop after it is applied, so a fifth of their guesses would be stale. They also lack most callers' lists. It would save one round trip |
| A catalog tells the witnesses only after it has applied an entry | Not built. The access table runs ahead of the database, and some answers read it, so an entry might be shown unwitnessed |
| Wait only for entries that change access | [Rejected before](order-of-writes-and-reads.md#reads) |
| **Guess the visible epoch from the entry that has arrived, and compare with the true answer** | Chosen |

What a search asks of the shards depends on the newest entry almost only through the epoch that it makes visible. That epoch is a tick old, so every catalog has applied it, and it can be read from the entry's bytes as they arrive.
A catalog therefore answers at once, at that epoch. The second call waits for the witnesses and the entry, as any read does, and returns an ordinary answer. The gateway keeps its round only if the two are equal,
but for a list of fields that no round reads, and the page goes by the second. **So rule 14 rests on a comparison, and not on the guess.** A field that is added later must be equal too, unless someone lists it.

The old rule stopped guessing for 16 reads after each miss. A miss is now a hedge, with a hedge's budget of one in ten. A catalog that knows of a later entry than it has doesn't guess.

A gateway whose reads have come to the leader asks all catalogs for an empty read, at most once a second, and moves to the first follower that answers. Hedges move it off a slow one, and go to the other follower first. That last rule came after the runs below.

## Numbers

One machine has no far witnesses, so an experiment put each catalog 1.3 ms from everything but its own member of etcd, each way, with jitter. It delayed two of the three members' commits as much. The commit "Experiment: put the catalogs far from everything" has it, and the next reverts it.

    spur-lab width stand-ins spur --gateways 5 --processes 96 --shards 192 --packet-cost 0 --duration 10s --repos 4000 --mean-files 3

Each cell has three alternate runs at the peak, on 32 idle cores of an EPYC VM. Each column adds to the one before.

| | Before (64029bfb) | Followers guess | And fewer calls to the witnesses | And entries are told 3 ms later |
|---|---|---|---|---|
| A search begins: p50, ms | 10.5, 7.6, 8.4 | 3.8, 4.0, 3.8 | **3.9, 3.9, 4.2** | 4.0, 4.0, 4.0 |
| Its p99 | 45, 29, 31 | 12, 16, 14 | **15, 15, 17** | 16, 16, 15 |
| The client's wait: p50 | 27.3, 23.0, 24.6 | 19.5, 20.5, 18.5 | **18.4, 18.5, 20.2** | 19.1, 20.1, 19.3 |
| Its p99 | 87, 80, 88 | 94, 93, 91 | **67, 73, 77** | 79, 89, 80 |
| Searches that begin provisionally | 28 to 38% | All | All | All |
| Those that waste a round | None | 2.0 to 2.2% | 1.5 to 2.2% | 0.2 to 0.7% |
| The witnesses' calls a second | 2,980 to 2,990 | 2,440 to 2,660 | **1,240 to 1,280** | 1,260 in one |
| Cores of the leader | 0.68, 0.62, 0.58 | 0.44, 0.49, 0.43 | **0.42, 0.40, 0.45** | 0.43, 0.42, 0.46 |
| Cores of all catalogs | 1.71, 1.50, 1.56 | 1.80, 1.73, 1.67 | **1.35, 1.22, 1.35** | 1.26, 1.34, 1.41 |
| Cores of etcd | 0.70, 0.68, 0.70 | 0.64, 0.67, 0.62 | **0.44, 0.45, 0.48** | 0.46, 0.48, 0.46 |

The third column was kept. The delay's own goroutines are in the catalogs' cores. We didn't measure the move to followers apart from the guess, and can't explain the second column's p99.

**Fewer calls** is two changes, which weren't measured apart. A read asks only the majority that last answered first, and the others after 6 ms. And a push's first read waits up to 8 ms for a search's, which took its median from 8 ms to 11.

**The misses** are searches that reach a follower in the millisecond or two after another catalog has told the witnesses of an entry, and before it has that entry itself. Telling later closes that window.
But every write and confirmation then waits longer, and the searches' waits showed no gain, so it was left out. It may pay on full shards, where a round costs most.

## On real machines

These are the first 187 s of one run of the peak at the full width, with the checker, from the processes' metrics. They end before its zone was cut off.

Of all calls that began a search, 91% were provisional, and 3.3% of those wasted a round. Beginning took 4.1 ms at the median and 30 at p99, where [the third run](a-thousand-machines.md#the-third-run) had 10 and 80. Names took 1.8 and 19.
The witnesses served 1,820 calls a second. **Those were other machines, so this proves no gain.** A minute of the older build in the same visit, with no checker, had 3.1 and 36.

The leader used 0.98 cores, and the followers 1.75 and 1.23, so the catalogs are still the busiest role. Two things fill the followers.

- Finding the repositories of globs and other groups took 31% and 11% of their profiles. We take those for the checker's queries and the hints. A search that begins while an entry is applied has its groups found twice.
- One follower served twice the other's calls. Gateways choose the quickest, and only hedges spread them.

## An import

| Change | Gain, alone |
|---|---|
| A push's first read was hedged after 60 ms with no budget, and in an import each entry takes about that long. So all three catalogs answered it. It now has a budget, for its first 500 ms | With catalogs that take 180 ms, 1,000 reads make at most 1,120 calls, on a virtual clock. Without the budget each would make three |
| Deciding what to publish took 23% of the real leader's CPU, and no entry is appended meanwhile. Among over 1,000 pending, a push that shards are still at work on now rests for a sixteenth of its wait so far, and at most 400 ms | With 10,000 pending, 1.0 to 1.9 ms became 0.4 to 0.7 (`BenchmarkBacklog`, three alternate runs on busy cores) |

Neither has been measured alone in a real import. In that run's, of 227 s, the leader never changed.

## What stands in the way

- **One round trip** comes before every round, and is now most of the median begin.
- **Names** are a second, after the round, for each page with a repository that its gateway doesn't remember. They took 3.8 ms at p90 on real machines. They can't be asked for before the hits are known.
- **A push's acceptance** took 102 ms there: 47 to find its objects in the store, and 51 for the log, of which about 30 is the wait for the next of sixteen entries a second. Neither is the leader's CPU.
- In an import, a follower still adds up every owner's backlog after each entry, which was 17% of its CPU.
