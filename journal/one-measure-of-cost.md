# One measure of cost

## The problem

Eight guards looked only at bytes verified. One user's long `OR` of literals got up to 72% of another's searches refused, since literals
skipped the guards. All callers without a token were one caller. A path regex reported no work. Ordinary regexes that span lines were refused on 1.4 GB,
and at 20 TB a page could verify more than an export.

## The design

[The policy](../docs/architecture.md#costly-searches) is one meter, one queue in each gateway and one scheduler in each shard process.

- Work is counted and not timed, so a machine that stalls refuses nothing.
- Work in the index is never charged, since the index lists private files too. A query pays for its length on each shard instead.
- A refusal needs evidence: a search first spends at least a 32nd of the limit, and enough that finding so few hits wasn't bad luck.
  A page that costs within about twice the limit may never give that evidence, and is then answered or cut short.

We expected less code, and were wrong. The guards were 762 lines. The prices, queue, scheduler, estimates and addresses are about 1,200.

## The meter's error

`spur-lab bench meter` on 974 MB of real code (14 repositories), 16 shards in 4 processes. CPU is that of every process. It is one
run, on a 32-vCPU VM with a load average over 100, which inflates CPU time; so the prices weren't fitted to it.

| Class | Queries | CPU, ms | Counted / CPU | Charged / CPU |
|---|---|---|---|---|
| Rare identifier | 932 | 3.80 | 0.84 | 0.58 |
| Common identifier | 667 | 6.37 | 0.77 | 0.47 |
| Phrase | 571 | 2.49 | 0.67 | 0.76 |
| Absent | 351 | 1.37 | 0.84 | 1.19 |
| Short | 244 | 7.08 | 0.68 | 0.51 |
| Regex with a literal | 704 | 2.71 | 0.66 | 0.77 |
| Alternation | 531 | 8.03 | 0.81 | 0.69 |
| Weak regex | 6 | 7.35 | 0.88 | 0.76 |
| Regex with no trigram | 5 | 548 | 1.22 | 1.03 |

Over a 400-fold range of cost, the count is between 34% under and 22% over. The charge, which leaves out the index, is between 53% under and 19% over.
File views, exports and disk reads weren't calibrated.

## Tightening the shares didn't stop a flood

`spur-lab scenario weak --phase 4s` on 1.4 GB, with the cluster on 8 cores of an idle AMD EPYC VM, at 960 searches/s. Each row is one run of 2d8f828 with
a constant changed, and includes the changes above it. The baseline itself varied threefold, so only large differences mean anything.

| | p99 alone, ms | With 5% weak regexes | Others' searches refused in a flood, of 3,800 |
|---|---|---|---|
| As committed | 24 | 50 | 462 |
| A quarter of the share, in company | 37 | 93 | 1,027 |
| Long work rests for 2 ms after each turn | 80 | 205 | 1,362 |
| An allowance of 2 ms | 67 | 149 | 785 |
| An allowance of 1 ms, and resting sooner | 73 | 412 | 264 |

None helped, and a small allowance cut ordinary searches short. Our reading, without a profile, is that a flood of cheap requests stays
under any share that is reckoned in prices, fills the cores, and so closes the gateway's places on everyone. So the queue now also counts a caller's open
requests during overload, which needs no price.

## Against the guards

The same scenarios on 1 GB, three runs of each in turn. Each version plays half of its own capacity, so the new one carried half the load.

| | 3d6f28c | a75083b |
|---|---|---|
| Capacity, searches/s | 3,314 to 4,050 | 1,631 to 2,049 |
| Ordinary p99 with 5% weak regexes | 4.4x to 6.4x | 1.2x to 2.6x |
| Others' searches refused in a flood | 50% to 53% | 1.2% to 23% |
| Good answers at 3x capacity | 87% to 104% | 85% to 109% |
| Cores used by one caller alone | 48% to 49% | 93% to 96% |
| That caller's ordinary answers a second | 639 to 722 | 392 to 440 |
| Most answers over fewest, among four callers | 3.6x to 4.8x | 7.0x to 7.5x |

Capacity halved, and we have no profile that divides the loss between ranking by class and admission. The lone caller gets fewer answers, partly because
weak regexes that were refused now run. The last row was 1.26x before open requests were counted: the caller on 32 connections passed for a light one, so the
other three ran singly. A light caller now has at most 8 requests open; that hasn't been measured.

## What else went wrong

- Searches that waited for a stalled catalog kept their places and looked like a flood. They now give them back after 20 ms, unless the cores are full.
- A path regex was charged for its bytes and not for the DFA states that it built, so the worst ones were never refused.
- Once it was, 100,000 paths of one blob were estimated at 36 hours. Progress was measured in blob ids, and there was only one.
- A gateway whose packets were 200 ms late called every shard missing, since pings were allowed 200 ms.
