# One measure of cost

## The problem

Eight guards looked only at bytes verified. One user's long `OR` of literals got up to 72% of another's searches refused, since literals
skipped the guards. All callers without a token were one caller. A path regex reported no work. Ordinary regexes that span lines were refused on 1.4 GB,
and at 20 TB a page could verify more than an export.

## The design

[The policy](../docs/limits.md#shares) is one meter, one queue in each gateway and one scheduler in each shard process.

- Work is counted and not timed, so a machine that stalls refuses nothing.
- Work in the index is never charged, since the index lists private files too. A query pays for its length on each shard instead.
- A refusal needs evidence: a search first spends at least a 32nd of the limit, and enough that finding so few hits wasn't bad luck.
  A page that costs within about twice the limit may never give that evidence, and is then answered or cut short.

We expected less code, and were wrong. The guards were 762 lines. The prices, queue, scheduler, estimates and addresses are about 1,200, and removing rules hardly changed that.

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

None helped, and a small allowance cut ordinary searches short. We guessed that a flood of cheap requests stays under any share that is
reckoned in prices, and so had the queue count a caller's open requests during overload. That is a75083b.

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

The lone caller gets fewer answers, partly because weak regexes that were refused now run. The last row was 1.26x before open requests
were counted: the caller on 32 connections passed for a light one, so the other three ran singly.

## Counting open requests was a mistake

Each rule needed another. A pile of searches behind a stalled catalog looked like a flood, so they got an exemption. A caller on 32 connections
looked light, so there was a second threshold. And the penalty fed itself: whoever is held to one request at a time has many open, so a
busy but honest caller stayed held for 10 s after one stall. All of it is gone.

| Before | Now | Why |
|---|---|---|
| Over a share, or over 48 open: one request at a time | Over a share: wait until back under it | One request can fill half the cores. Waiting gives a caller exactly its share, and ends by itself |
| A share is half the cores | What others use comes out of it, down to a quarter | Half for a flood and half for the rest is a full cluster |
| One usage for each caller | One for brief work and one for long | A costly regex held up its caller's ordinary searches |
| The concurrency limit falls by one for each report of overload, and at once to twice what is in flight | It halves in 100 ms of overload, and doubles in 100 ms without | A slow gateway hears only bursts, and the limit never rose in the silences |
| Background work ignores the limit | It needs room under it to start | A flood's exports ran on while others' searches were refused |
| An export pays for the bytes that shards send | And for those that it writes | A file's lines are written for each location. That was 41% of the gateway's CPU in a flood |

Three runs of each in turn on the idle VM, with phases of 5 s.

| | 3d6f28c | 6e3175d |
|---|---|---|
| Capacity, searches/s | 3,543 to 4,062 | 2,214 to 2,303 |
| Ordinary p99 with 5% weak regexes | | 1.9x to 2.6x |
| Others' searches refused in a flood | | 2.8% to 4.0% |
| Good answers at 3x capacity | | 69% to 78% |
| One caller alone, ordinary answers a second | | 1,051 to 1,175 |
| Most answers over fewest, among four callers | | 1.12x to 1.14x |

Shares became fair, but the flood still filled the cores, and overload got worse. We think that the first is because an ordinary search is charged about half of what it
takes, so half of the cores in charges was all of them. The second may be because each arrival looked at every waiter. 3f63f54 halves the share in charges, and looks at no waiter while
the limit is full. Three alternating runs, with other changes between the two commits too:

| | 6e3175d | 48d1130 |
|---|---|---|
| Good answers at 3x capacity | 68, 76, 84% | 133, 110, 107% |
| Others refused in a flood | 0.9, 2.0, 2.1% | 0.9, 0.9, 3.8% |
| p99 with weak regexes | 1.6, 2.0, 2.2x | 1.3, 1.9, 2.3x |
| Cores used by one caller alone | 89, 93, 94% | 84, 87, 89% |

So overload is mended and the flood isn't, and a lone caller loses about five points. Over 100% means that the phase that measures capacity understates it.
Three earlier runs, of f6258ca on a host whose vCPUs waited over half of the time, were worse in every row: capacity was 604 to 910, and 11% to 32% were refused in a flood.

## Where the capacity went

Not to admission: the queue, the meter and the scheduler aren't among a profile's first 100 functions. Both versions played the same 500 searches/s on 1 GB
(`spur-lab load --pushes 0 --seed 1`), side by side on a shared machine. These are CPU seconds in 10 s, from one pair of profiles.

| | 3d6f28c | With ranking by class |
|---|---|---|
| Gateway | 3.2 | 3.6 |
| Catalog | 1.1 | 1.3 |
| Shard processes | 6.1 | 11.8 |
| of which opening posting lists | 1.0 | 2.4 |
| of which walking a file's locations, and verifying it | 1.6 | 2.5 |
| of which testing paths | under 0.3 | 0.8 |
| of which further rounds | | 0.3 |

A page must now show that no better class has more files. So a shard opens more lists, through a cache that checks and copies them, and ranks
all of a source's candidates where it used to stop at the first few. No query or class stands out.

| Tried, each in one or two runs | Shards' CPU, over 3d6f28c's |
|---|---|
| Finding a file's tier without reading its paths | 1.96 to 2.00, from 1.94: no gain that we could see |
| Gathering up to 16, 40, 200 or 1,000 candidates, in place of about 60 | 2.4, 2.0, 1.8, 2.6 |
| Leaving matches by path for the last class, when the content has many | 1.71 to 1.85 |

With 200 pushes/s, merges took 44% more CPU and staging 48% more, for the new lists and the definitions. At 100 searches/s that is more than the searches' own increase.

## What else went wrong

- A path regex was charged for its bytes and not for the DFA states that it built, so the worst ones were never refused.
- Once it was, 100,000 paths of one blob were estimated at 36 hours. Progress was measured in blob ids, and there was only one.
- A gateway whose packets were 200 ms late called every shard missing, since pings were allowed 200 ms. So did a machine
  with a load average of 220. They now get a second. The price is that when all of a shard's replicas fall silent, searches take their whole timeout for that second.
- The lab's flood got `invalid_request` for downloading binary files.

## What is still wrong

- The charge wasn't blind to private code. [It is now](charges-blind-to-private-code.md).
- Shares didn't stop a flood. [Priority replaced waiting for them](priority-for-brief-requests.md).
- Merges are admitted by number, and not by memory.
