# `is:fork` and `is:test` start at their own tiers

## The problem

A segment files a blob by its best location, and a scan walks it from the best tier on. Forks, tests, and vendored and generated files rank late.
So a search for a common word with `is:fork` met nearly every doc of the shard, and ruled each out by its locations, before it had one hit.
On 990,000 tiny repositories that took 0.8 to 1 s. The cover could have gone by location, but it compared whole sizes, and 200,000 locations seemed dearer than 600,000 docs.

## Options

| Option | Outcome |
|---|---|
| Skip the partitions that the qualifier rules out | Wrong: a fork's copy of a popular file lies in the original's partition |
| Keep a set of the docs that have a fork, as for languages | It would rule out docs quickly. But each copy would still be met at its original's tier, and queued. [Added later](#labels-for-properties), beside the pass |
| Walk the qualifier's locations whenever the word is common | A word that no fork has then tried every location: 352 ms against 228 |
| The same, only if the locations are at most four times the candidates | That kept the 352 ms, and missed a word in one file of 13, at 60 ms |
| **The same, if a sample of the locations has candidates** | Chosen |

A run is in order of tier and id, so a pass over its locations stops when the page is full. It meets a hit about once in docs ÷ candidates tries.
Each class's pass compares that with its own candidates. Before it changes over, it tries as many locations as should have twelve candidates, and needs three.
All those sizes are of what the caller can read, and charges don't depend on the pass.

## What it gains

`BenchmarkMillionRepositories`, in ms of CPU for a page of 50. Each figure is the range of three runs, with both builds at once on a busy machine. Before is 1d442550, and after is 44f9caaf.

| The word is in | `is:fork` before | After | `is:test` before | After |
|---|---|---|---|---|
| Every file | 791 to 1,004 | 0.52 to 0.90 | 801 to 992 | 0.45 to 0.73 |
| One file of 13 | 66 to 98 | 2.5 to 3.9 | 83 to 85 | 2.8 to 3.4 |
| One of 97 | 11 to 13 | 10 to 12 | 10 to 12 | 9.6 to 11 |
| One of 10, and in no fork | 210 to 252 | 193 to 236 | 129 to 155 | 1.3 to 1.5 |

## Labels for properties

An empty answer must rule out every candidate, and did that by reading its locations. So forks, tests, and vendored and generated files now have labels, like languages: a set of docs that narrows a term's lists.
A fork's label goes by the event and not by the path. It isn't used while a repository that has just become a fork awaits its refiling.

Three runs each, in ms, with both builds at once on a busy machine:

| The word is in | `is:fork` without labels | With | `is:test` without | With |
|---|---|---|---|---|
| Every file | 0.65 to 0.76 | 0.67 to 0.82 | 0.49 to 0.58 | 0.58 to 0.60 |
| One file of 13 | 2.3 to 3.2 | 2.7 to 3.1 | 2.3 to 3.6 | 2.6 to 3.4 |
| One of 97 | 12 to 16 | 5.6 to 7.3 | 13 to 16 | 2.5 to 2.7 |
| One of 10, and in no fork | 277 to 293 | **0.55 to 0.60** | 1.1 to 1.2 | 2.5 to 2.6 |

The label alone gave 2.6 ms for the word that no fork has. The rest came from asking the set straight after the first list, since a word's other lists rule out little.

The last cell is a loss. A scan first tries to gather its candidates, and gives up at a count. With the label it reads far more of the list before it gets there.
We guessed that it could skip to the set's first block, and that gained nothing: copies put some tests in every partition.

## Work in vain

Two steps were repeated for nothing (822a91b5). A class's pass tried to gather again where the cover had just failed to. And a file with two paths had its locations walked for each class, though no file of the shard was in most of them.

| The word is in, ms | `is:fork` before | After, two runs | `is:test` before | After, two runs |
|---|---|---|---|---|
| One file of 13 | 3.7 | 3.7, 3.8 | 3.8 | 3.6, 3.7 |
| One of 97 | 6.4 | 4.0, 4.1 | 2.7 | 2.0, 2.2 |
| One of 10, and in no fork | 1.0 | 1.0, 1.0 | 3.6 | 2.7, 2.8 |

Skipping the cover's gathering too gave `is:test` 1.5 ms in the last row. But that gathering is what proves an answer empty: without it `is:fork` took 2.5 ms there, and with a sample of forks first it did work for each file again, which a test caught.

## A floor under the partitions

A word in one file of 10 to 100 still took 2 to 4 ms, where the aim was 2. We had blamed five dependent misses for each try, and the cause was their number.
The first option above was wrong only in *skipping* the early partitions. They can be **entered late**: no fork ranks before the first tier that has one, so those partitions all enter at that tier, side by side and in order of id.
The pass then ends where the page is full, and meets a few dozen copies in place of a thousand.

| Step | Outcome |
|---|---|
| The floor is the first tier with any such location | `is:fork` fell to 0.6 ms, and `is:test` stayed at 2. The caller had one private test, whose tier came first |
| **Gather the first 32 locations of each run, and put the floor where they end** (9a2ca123) | Both fell to 0.5 ms, but for the last row below |
| A class's pass reuses the stretches that the cover has evaluated (59734f0d) | That row fell from 1.8 to 2.1 ms to 1.1 to 1.2. Ordinary queries didn't change |
| Skip the test of a path when the index of paths has no candidate | No gain here or for `a.*b`. Not kept |

These are three runs of each build in turn, on a busy machine, in ms.

| The word is in | `is:fork` at bb5efe47 | After | `is:test` at bb5efe47 | After |
|---|---|---|---|---|
| Every file | 0.49 to 0.66 | 0.47 to 0.61 | 0.48 to 0.62 | 0.43 to 0.58 |
| One file of 13 | 2.5 to 3.0 | **0.48 to 0.70** | 2.4 to 2.6 | **0.47 to 0.80** |
| One of 97 | 2.8 to 3.2 | **0.52 to 0.82** | 1.4 to 1.6 | **0.57 to 0.66** |
| One of 10, and in no fork | 0.58 to 0.61 | 0.54 to 0.76 | 1.5 to 1.8 | 1.2 to 1.3 |

On [four shards of real code](cost-of-a-search.md#the-shards), 70 model-written queries with such qualifiers went from 4.5 and 4.3 ms to 3.7 and 2.9, with the same answers and charges. The slowest had two common words, and went from 46 ms to 31 to 38.

The change made a test of hidden forks fail, by 64 µs where it allows 60. More probes had earned a list a try at a copy, and the list's stored length decided how far that read.
A copy now grows only by what it finds (a06c07d1), and the difference is 29 µs, where it had been 38.

## What remains

If the floor's tier has over 32 locations and still can't fill the page, the scan goes on as before, at 2 to 3 ms for such a word. A hundred popular forks among 200,000 would do that, and the benchmark has none. `is:archived` has no label.
