# A summary that lets a shard skip a search

**This is a design and a measured prototype. None of it is in the product.** The prototype is the commit "Prototype a shard's summary, and hold its bounds against searches", which the next one reverts.

## The problem

An unscoped search asks all 2,000 shards for a page that 50 of them fill. If a shard could tell from memory the best key that it might have, its **bound**, then most could skip the search.
A bound may be too good, and never too bad, so no page changes. An earlier study simulated such a summary, and built none.

## The prototype

| Part | Holds |
|---|---|
| Grams | Bloom filters of the public text's 8-, 12- and 16-grams of letters, underscores and lone spaces |
| Names | For each public word, definition and file name, by spelling and family of languages: the best tier, and a byte of the best id. An entry has 8 bytes |
| Private code | For each reader list, a filter of 6-grams, and its definitions and file names. A search reads only those of its caller's lists |

It is built once from the live files, and never updated. A query with `symbol:`, `uses:` or `ref:` gets no bound.

    spur-bounds -queries 3000 TERMS SHARD... > bounds.jsonl
    python3 cmd/spur-bounds/report.py bounds.jsonl

## Measurements

Four replicas held 6.6 GB from 21 real repositories, and were summarized as one shard. Signed-in members asked 3,000 queries of each mix, drawn from eight other repositories. Nothing was tuned on them. This is one run, on four cores of a busy machine.

**No hit beat its bound.** Each query's best hit on each replica was found with no budget, and 9,336 of those 24,000 searches had one.

| | The study | Measured |
|---|---|---|
| Filters of 4.3 GB of public text | 140 to 280 MB for 7 GB | 119 MB, with 34 to 40% of their bits set, so they could be smaller |
| Names of that text | 70 to 140 MB for 7 GB | **146 MB**, or about 200 for 7 GB |
| Private summaries, for 6,700 lists with 6.3 GB among them | 140 to 220 MB | 160 MB. A blob counts once for each list that has it |
| Building the public part | 3 core-minutes for 7 GB | **3.6 core-minutes for 4.3 GB**. The private parts took 2.8 more |
| Hashing a query, once for a process | | 18 µs at the median |
| Probing the public part | 0.9 µs | **4.5 µs** at the median, and 24 at p99 |
| Probing a caller's private parts on one replica | 52 µs for 600 files | 5 µs for 3 lists at the median, and 91 at p99 |

One shard can't show the cut-off of 2,000, so the shards that search are a range, and are calculated from the measured bounds. A shard with an exact bound searches as often as its form of round allows (below).
At the worse end, every shard with a loose bound searches. At the better end, every page fills with definitions, so only a loose bound of a definition's class or better counts.

| | Ordinary mix | Agents' mix |
|---|---|---|
| Queries with a hit | 40% | 50% |
| **Ruled out, whatever the cut-off** | **50%** | **41%** |
| Hits whose bound is exact | 64%; the study had 63% | 60% |
| Shards that search, if the gateway chooses | 14 to 26%; the study had 17 to 26% | 19 to 31%; the study had 21 to 32% |
| Shards that search, if each rules itself out | 18 to 29% | 25 to 34% |
| The engine's CPU that remains, if the gateway chooses | 34 to 46% | 51 to 58% |
| The same, if each rules itself out | 40 to 50% | 55 to 62% |

So the study's shares of shards hold, but **the queries that remain are the costly ones.** The engine would gain 2 to 2.5 times, and 1.6 to 1.8 for agents, where the study expected about 3 for both.
Those rows weigh each query by its first round with no cut-off, so they leave out what a cut-off saves in the shards that search. They also leave out calls and probes.

| Class, in the ordinary mix | Ruled out | Exact, of those with a hit | Its CPU that remains, if each shard rules itself out |
|---|---|---|---|
| Absent | 100% | | 0 |
| Rare name | 69% | 76% | 8 to 23% |
| Common name | 34% | 81% | 14 to 34% |
| Regex around a name | 67% | 40% | 17 to 41% |
| Phrase | 79% | 4% | 34 to 35% |
| Alternation | 21% | 70% | 40 to 51% |
| `func\s+Name` | 54% | 32% | 57 to 68% |
| Two words | 11% | 31% | 70 to 74% |
| `a.*b` | 9% | 1% | 94 to 97% |

## Which form

The wide round is moving to relays: processes that pass calls on as bytes, and neither read nor merge them. So nothing between a gateway and a shard can work out a cut-off, and any form still calls every process once. This choice was made on paper, and neither form was built.

| | The gateway chooses the shards | Each shard rules itself out |
|---|---|---|
| Rounds for a literal, which takes one today | Bounds from all; the best 80; then any other that beats the page | The sample of 36; then all, with its cut-off |
| Rounds for a regex, which takes two today | Two or three | Two, as today |
| Shards with exact bounds that search | 4% | 17%, since the cut-off is the sample's sixth hit |
| Messages | A new call, with its own checks of epoch and history | None: `until` is there, and the answer is an empty scan |
| Small clusters | Need a second path | Have no sample, and gain from "nothing" alone |
| A stale key | Decides whether there is a third round, in which a shard may go missing | Stays inside one call, which is made anyway |

**Each shard should rule itself out.** The other form's extra gain is 4 to 6 points of the CPU, and it can't keep a stale key from causing a round without always making that round.
The price is a sample round for literals. It calls 36 processes and not 500, but its wait must be measured at width. If it is too dear, literals can go without a cut-off, and still gain from "nothing".

## Stale keys

A deleted file's key must change no round, no field of an answer and no charge. Keeping it inside one call isn't enough. A shard that a stale key sends on to search is charged for its false candidates, and may stop at its allowance, which causes a round and perhaps `budget`.
A caller can plant such candidates for a guess at deleted text. So **whatever a caller can observe must depend only on live files that the caller can read.**

| Option | Why not |
|---|---|
| Answer "search me" after a deletion, until a rebuild | At the peak a shard loses a file or two a second |
| Cut the summary into pieces, and rebuild the one that lost a file | Pieces share no keys. By Heaps' law, 4,096 of them take about ten times the memory |
| Counting Bloom filters | Four times the memory, and a counter that has overflowed is stale for good |
| Turn the summary off if the sample stops at its allowance | Candidates can be planted on one shard, which the sample seldom has |
| Never stop or charge a scan that the summary let through | Planted candidates then run until the clock stops them, which is `budget` again |

The design has three parts. None is built, and the second's gain hasn't been measured.

1. **Names are exact.** When a public file dies, each of its names whose entry has that file's place is looked up in the posting lists again, and repaired or removed. A private list's summary is rebuilt, since it is small. The summary then holds only from that epoch on, so an older snapshot doesn't use it. During a large deletion or refiling it is off, which tells only that there was one.
2. **Grams are used only where the scan is sure to be short.** A table counts the blocks of live public files in each slot of 6-grams, and a deletion subtracts its own. A query is *light* on a shard if those exact counts bound its candidates. A light scan runs to its end, for a flat charge, whether the filter spares it or not. So a stale gram changes only a bounded time. Any other scan ignores the filter, and is charged and stopped as today.
3. **The sample and the survey never use the summary,** so refusals, estimates and hints don't change.

The test to write first runs one history twice, with and without a file that is later deleted, beside planted candidates. Every message between the gateway and the shards must be equal, but for its times.

The first thing to measure is how many of the queries that grams rule out are light. If few are, the summary gains much less than the figures above.
