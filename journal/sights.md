# Sights: a search's time tells nothing of private code

## The problem

[Charges were blind](charges-blind-to-private-code.md) to private code, but uncharged work wasn't, and a caller has a clock.
One private file changed the work in these ways, each of which a query of 200 terms could multiply:

| Where | Why | Gap |
|---|---|---|
| The choice of a cover | Sizes counted private paths, repositories and owners, so the plan turned to public files | 6 to 75 ms |
| A term's lists | A term stops at its first absent gram. One private block made each term open and intersect them all | 0.3 to 1.7 ms |
| Refinements and matchers | They are built only if there is a candidate | 2.3 to 3 ms |
| `AND` | One absent word spares all other terms | 0.7 to 0.9 ms |
| Labels | They told of a private extension or language | 0.1 to 0.3 ms |

## Options

| Option | Why not |
|---|---|
| Hide or round `took_ms` | The caller has a clock of their own |
| Fold equal terms | Distinct parts of one guess multiply the gap as well |
| Store private code apart | It serves strangers only, since a signed-in caller's code still lies with others'. Runs would need a new format |
| **Narrow each list to what the caller can read, before it is used** | Chosen. No format changes |

The first three were reasoned about, and not built.

## The design

- A **sight** of a run is its public tiers and the positions of the caller's reader lists. A sight of a segment is its public partitions, the docs promoted to public,
  and the docs of those positions. Both are a few wide ranges and some loose numbers.
- A posting list is narrowed once for a request and slot. One with nothing in sight is absent. So plans, passes and refinements never meet an unreadable candidate.
- A chunk of the index of paths may mix readable paths with others. Only chunks that are all public are used. The other paths in sight go in a **sieve**,
  which is a bit signature for each path, in memory.
- Runs and segments are immutable, so sights are kept by those and by the caller's lists. A push makes only its own run's sight anew.
- A sight is built in steps of about 0.1 ms. Between steps a request yields, and may stop at its deadline. The builder stays in the cache, and all requests that need it take turns at its steps.
- A build of under 10 µs isn't kept, and a caller with no docs of their own in a segment shares a stranger's sight of it. At first all were kept. Under pushes that left 1.3 kB behind for each search, until the caches were full of runs that had long gone.
- The catalog looks each of a query's names up once, and gives an unreadable repository the id of none.

The prototype built a caller's sight in one piece, with a real index of their paths. That took 160 ms for 11,000 private repositories on a shard of 860 MB, couldn't be stopped, and was repeated by each request that came meanwhile.

## What it costs

Mean µs for 500 ordinary queries on that shard, with the prototype, on a shared machine where runs differ by 20%:

| Caller | Plain | With `lang:go` |
|---|---|---|
| No token | 730 → 738 | 597 → 634 |
| 450 private repositories | 874 → 928 | 638 → 795 |
| 11,000 | 801 → 865 | 552 → 860 |

A list is now opened to be counted. That wasn't measured on a shard that outgrows its cache. Sights take up to 272 MiB in a process.

## What remains

| What | Gap |
|---|---|
| Code that the caller could once read stays in sight [until a sweep](bug-time-tells-of-withdrawn-code.md) | As before |
| A gram that only private code has costs one look at its list, however often it is repeated. Distinct ones add up, which can confirm a long text that is already known | 0.3 µs a gram, or one read from disk |
| A private copy of a public file lends it its extension and language | About 0.1 ms, in one shard |
| How much is stored | |
