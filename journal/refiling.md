# A huge repository's change of access

## The problem

A location's event holds its repository's word, so a change of stars, visibility or owner gives every location a new event, inside one step of the log.
With 125,000 files a shard that took 4 s on busy cores. The visible epoch waited as long, and then left every shard behind.
In `BenchmarkHugeRepository` the step's CPU went to indexing the paths again (35%), deriving sights (35%), and sorting and writing the run.

## Why it isn't done in the background

The plan was to enforce access from the table at once, and rewrite later. I gave that up on paper, for two rules.

| Option | Against it |
|---|---|
| Each replica rewrites when it gets to it | Stars and visibility are part of a location's rank. Twins would order one snapshot differently |
| The log publishes the rewrite, as it does a push, and the table filters until then | A former reader's search would step over 125,000 hidden candidates, and could be refused for them. Hidden code must leave the sight, which is most of the work. Publishing a push also derives sights inside its step |
| The catalog withholds the repository until all shards have rewritten it | The same, and a repository would vanish for seconds because it gained a star |

So the step still follows the repository's size, and the work went into making it small.

## What was done

| Change | Why it works |
|---|---|
| The new run borrows the old one's index of paths | All of a repository's live locations have one standing, so they keep their order. A table of lines maps one to the other, in which others' lines are empty |
| It is built in memory, in the old run's order | No sort, no sync and no reading back |
| A change between two public words derives nothing for segments | Nobody gains or loses a doc or a label |
| The table of ids is in the order of ids, with spare bits as a tag | A walk through a run's blobs reads it in order, and seldom reads a wrong doc's row |
| Shortcuts for a blob with one path | Most have one, and each general search compared it four times |

The loan is never stored. Such a run is saved with no index, which the format already allowed, and `Maintain` merges it at once. After a crash in those seconds, its paths are tested one by one until that merge.

**Wrong guesses.** Walking a segment's docs and probing the run looked as if it would read in order. Each partition passes over the whole run, so it missed the cache in five tables in place of one, and gained nothing.
And a caller who sees every position of a run had been given no sight of it. With a borrowed index, that let a guess at a hidden folder's name take 400 times as long. `TestABorrowedIndexTellsNoMoreOfOthersPaths` fails without the sight.

A repository that turns public borrows nothing, since its lines lie among others' private ones, where the length of a list would show. So that change gained least.

## What it gained

Three alternate runs on an idle machine, with 125,000 files a shard. The last two columns are the time to answer in `test/floods/run … settings`, where four shards share four cores with searches and pushes. No shard was missing in any run.

| ms | The step's CPU: 1b70382 | 54700d81 | Answered: 1b70382 | 54700d81 |
|---|---|---|---|---|
| Gaining stars | 712 to 821 | 98 to 103 | 1,341 to 1,369 | 222 to 392 |
| Turning private | 883 to 1,078 | 280 to 295 | 1,688 to 1,719 | 565 to 663 |
| Turning public | 782 to 829 | 527 to 555 | 1,406 to 1,624 | 1,119 to 1,596 |
| Deleting | 421 to 452 | 210 to 220 | | |

**The goal of 200 ms is missed.** What is left of turning private is flat: sights of segments 40%, the run 20%, the old run's endings 15%.

## What remains

- The step was still linear, until it came to be [rehearsed](rehearsals.md). A core that holds about a million of one repository's files passes the leader's 4 s.
