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

## The first design, and why it went

A sight went by what was stored: the public ranges of each run and segment, and a sorted list of the caller's own positions, docs and blocks, with a sieve of their paths.
Requests built those, and a process kept them by run, segment and the caller's whole set of lists, in 272 MiB. That had two faults.

- Callers [pushed each other out](bugs/sights-were-rebuilt-for-each-colleague.md), and each merge of a small run started every caller again. In a profile of a shard process under pushes, building took 42% of the CPU of searches: half of that for sieves, and a third for finding docs.
  We had guessed at allocations, and at entries left in the caches.
- What is stored includes [what is dead](bugs/time-tells-of-withdrawn-code.md).

Both have one cause: what a sight needs was derived by readers, for one caller, from single parts. It is a property of the whole shard, and the same for everyone.

## The design

- A shard derives `scan.Sights` for each version, from those of the version before. For a run they say which positions are dead. For a segment they have the docs with a live public location, and by reader list, the doc of each private position.
  Only pairs of a new part and another are worked out. A merge does that before it takes the lock.
- Sets are bitmaps in pages of 4,096, which a fork shares until it changes one. So a push copies a few pages.
- What ended after the horizon is also listed by epoch. A request at an earlier epoch puts that back, and leaves out the private positions that came later.
- A request forks the public sets, and adds its caller's lists. Nothing is kept for a caller, so none can cost another anything.
- A posting list is narrowed once for a request and slot. One with nothing in sight is absent. So plans, passes and refinements never meet an unreadable candidate.
- A list's size is exact up to 48 blocks in each of a few pieces of the segment. Beyond that it is estimated from where the 49th lies. Both go by what is in sight alone.
  Its stored size, even rounded, would let a caller set a plan on an edge that one hidden block tips.
- A chunk of the index of paths is used only while all its positions are public and live. Other paths are looked for in the run's **sieve**, a bit signature for each position. A request masks it with its sight, so one sieve serves everyone, at any epoch.
  Its words of 64 positions are signed by the first request that needs them.
- The catalog looks each of a query's names up once, and gives an unreadable repository the id of none.

| Also considered, and not built | Why not |
|---|---|
| Keep each caller's joined bitmaps | Each push would end them, and a caller's cost would again depend on the others |
| Keep the docs of each large list as a bitmap | A death in the list must then be undone for each request, or tracked for each list. It would spare a reader of a million files most of their 16 ms |
| Leave chunks with a dead path in the index, and test their candidates | Each term would still intersect its lists further for a right guess |
| Sieve only the paths of repositories that are no longer public | It would leave the paths of deleted files in sight |

## What it costs

All of these ran on a machine that others kept busy, where runs differ by 20% or more.

| | 688d9fc | First design | Now |
|---|---|---|---|
| 60 colleagues, a million private files: shards' CPU for a search | 1 ms | 49 ms | 16 to 20 ms |
| One reader of 200,000 private files, an absent word | | | 2.3 ms |
| 16 tiny shards, 100 searches and 40 pushes a second: p50 | 4.4 ms | 7.0 ms | 6.8 ms |
| The same: p99 | 19 ms | 37 ms | 26 ms |
| The same: shards' CPU in 20 s | 19.8 s | 26.5 s | 24.5 s |
| A still shard of 860 MB, no token: p50 of 300 ordinary queries | | 0.13 ms | 0.18 ms |
| The same, with 450 private repositories | | 0.23 ms | 0.70 ms |
| The same, with 300,000 private files in 45,000 lists | | 0.9 ms | 12 ms, before docs were added a word at a time |
| Opening that shard | | 0.3 to 0.6 s | 0.7 to 1.0 s |

So a caller whose sights used to stay in the cache now pays more. In a profile of the small cluster, sights take about 40% of a search's time in a shard process, which is 0.45 ms. Keeping them up takes 3% of the process's CPU.
The rest of the gap to 688d9fc's p50 wasn't traced.

Each dead public path sends its chunk of 16 to the sieve until the run is merged. With 3% of a full shard's locations dead, that would be 40% of them, and the sieve would take 290 MB and a millisecond or two for each term.
Those figures were calculated, and far too low: see [what dead files cost](dead-files.md), since when the sieve has only private paths.

## What remains

| What | Gap |
|---|---|
| What the caller could read at a snapshot that they hold | Whole, until that expires |
| That a readable file has some unreadable copy, which moves it to another partition and adds a location to step over | 2 to 4 µs of counted work in 660 to 1,500, for a query that visits every file. No other guess of the tests showed it |
| A list's hidden blocks are decoded where they lie among visible ones, which tells how common a gram is. That holds for private files beside a member's own, and for withdrawn ones until they are merged | About 1.5 ns for each block of each list that is read. See below |
| How much is stored | |

### How far a caller can magnify it

These are a member's median gaps in `BenchmarkGuesses`, in µs, for a guess of 24 letters. The larger figures are the worst of its queries of 150 terms. The old ones are from 40 turns on a busy machine.

| Hidden files that have the guess | 42a7b6e1, worst | Now: one term | 150 copies of it | Worst |
|---|---|---|---|---|
| 400 private | 14 | 0.9 | 1.7 | 12 |
| 3,000 private | 22 | 0.5 | 0.6 | 8 |
| 400 just deleted | 15 to 40 | 1.1 | 1.4 | 15 |
| 3,000 just turned private | 128 | 0.7 | 1.1 | 9 |
| 300 just turned private, and 100 readable ones | 1,400 or more | 6 | 25, in 5,400 | 77, in 1,750 |

In the last row, two wrong guesses differ by up to 60 µs, since other ids move the readable files about. Its queries of 40 ms vary by more than a millisecond, and are left out.

- **Repeating a term gains next to nothing.** A request [copies what is in sight](bugs/a-published-guess-multiplied-the-gap.md) of a list that it keeps reading. With up to 224 blocks in sight, the seventh read is the last.
- **Publishing the guess gains next to nothing either.** Each thousand blocks that a caller published used to buy four more terms' reads. Now a list is decoded by twelve parts of a query at most, and by a few tries at a copy. Later parts only look in it for blocks that are in sight.
- **Distinct grams add up,** each once. So the worst query shows about as many times one term's gap as the guess has letters. A term that reads all those lists must be allowed, since it is an ordinary search.
- **A list's gap has a ceiling.** With a block in eight it is a bitmap, which is masked before it is decoded. Just below that, a list of a full shard has 400,000 blocks, and so could show 0.6 ms. We calculated that.
- **Asking again** averages the noise away, as for any gap.

So the gap is bounded and not closed. Docs lie in order of id, so no read can skip the hidden ones. We reasoned about three ways to close it, and later [tried the first](leaks-that-remain.md#a-searchs-time-tells-how-common-a-gram-is):

| Option | Why not |
|---|---|
| Pad each read to the most that could be hidden | About 4 ms for each ordinary query |
| Answer only at fixed times | A caller adds visible work until the query is at an edge, and then counts how often it tips |
| Store docs in order of reader list | A scan needs them in order of id. It would do nothing for files that were just withdrawn |
