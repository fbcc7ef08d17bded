# Asking the shards while the witnesses confirm

[Any catalog now does this](searches-off-the-leader.md), also while it applies an entry.

## The problem

A search makes two round trips before it asks a shard: to the catalog, and from there to [the witnesses](witnesses.md). On real machines with a round trip of 2 ms, at the peak,
Begin took 4.6 ms at the median. The wait for the witnesses was 1.9 ms of that, and 8 to 11 ms at p99 (42a7b6e1). Between zones it would be about the same.
The leader nearly always has what they tell it, since it writes the entries.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| A lease | It was [removed](order-of-writes-and-reads.md), since a frozen leader answers from it |
| Gateways ask the witnesses themselves, beside Begin | It would serve counts and files too, and waste no round. But gateways would need etcd's addresses, also while the log moves, and the witnesses' tail would still be waited for |
| Two ordinary calls of Begin, one without the wait, and their answers compared | The second is read a round trip later. The visible epoch moves 16 to 50 times a second, so a tenth of the searches would start again |
| Gateways make the view themselves | They don't have a caller's reader lists or the names, and a revoked token would get work done |
| **The leader answers at once, and names the read of the witnesses that it has begun. A second call asks how that read ended** | Chosen |

The comments on `beginning` in the catalog and `confirmation` in the searcher have the rules. Three choices keep it cheap:

- **Only after 16 slow reads running.** Within one machine or rack the witnesses take less than the second call would cost, and nothing changes. An answer that is replaced begins the count anew, which bounds the wasted rounds.
- **Not while the leader is appending or applying an entry.** The witnesses might name that entry, and the search would waste a round on every shard.
- **Only a first page.** Later pages, counts and exports wait as before.

A confirmation is a call of Begin, so it is hedged like one, and any catalog can answer it. That is also why a catalog that doesn't know the new fields does no harm: its answer simply replaces the first.

## What it costs

The leader gets a second call for each search, which reads nothing.

## How it was checked

Tests force each order: a deposed leader, a follower that confirms, and rounds that are slow, too broad or partial and must leave no trace.
One machine has no far witnesses, so the checker ran for 40 s on a build whose leader always answered provisionally, while each catalog in turn was frozen for 3 s. On one gateway 3,447 answers held and 207 were replaced, and no promise broke.
Without faults, on busy cores, 4% were replaced. In one run each, Begin then took 0.8 ms at the median, and 1.4 with the usual build.

## The first version on real machines

Those two runs were of a version that held back only once etcd had confirmed the leader's entry. On real machines (38899b19), Begin's median in calm stretches fell from 4.0 to 4.5 ms to 2.8 to 3.8, though on other hosts. But it had two faults:

- **One answer in 20 was replaced,** which is all that the bound allows, so 3% of all searches wasted a round. Followers can get an entry, and tell the witnesses, before the leader hears from etcd. So the leader now holds back from the moment that it proposes one. A confirmation that was hedged after 10 ms could also be replaced needlessly, so it now gets 30. We couldn't tell the two causes apart.
- **The wait for a departure rose from 11 to 19 ms at p99.** A cancelled round went on to ask directly for what its owners hadn't delivered. It sent nothing, but counted all routes into the next gap. Any client that hung up did the same. `TestACancelledSearchDelaysNoOther` shows it.

With both mended, the run on one machine had 1,368 answers that held and none that was replaced.

## Its gain alone

[A run that switched it on and off](serial-steps-of-a-search.md#fourteen-settings-in-one-run) showed no gain at the median, within 3%, which was 1.5 ms. We had expected about 1 ms.
