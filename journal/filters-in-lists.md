# Languages, extensions and scopes inside the posting lists

**Problem.** `nil lang:Rust` has many candidates by content and many by language, and almost none by both. Whichever side led, each candidate cost
five or six cache misses to reach its locations and path. On 3.3 GB of real code, 32 of the 39 slowest ordinary queries had such a filter, at 15 to 72 ms.
`path:*.c` had no list at all, since `.c` is shorter than a trigram.

A language belongs to a location, and a segment holds blobs. A blob can gain a location long after its segment is written.

| Option | |
|---|---|
| Use the doc's grammars | A blob gets no copy for a grammar that finds nothing in it, so this would lose matches |
| Lists in the segment | They go stale, so exceptions must be kept beside them |
| A table by blob id in each run | Two misses for each candidate, and it can't skip |
| A set built on first use, and cached | That use would take hundreds of ms, on every shard |
| **Sets of blocks in memory, kept up as promotions are** | 16 bytes a doc. The only one built |

Each language and extension is hashed to a label. A merge, or opening the replica, labels the segment's docs from all runs, and each push adds what is new.
A segment that was only pushed has no labels, and isn't narrowed. The set is intersected with the posting lists, a window of blocks at a time.
Runs also list their positions by extension.

Afterwards, queries with a filter waited 0.66 ms on average, and those without 0.61. [Refined plans](refined-plans.md#results) has the totals.

**A wrong turn.** In an AND, a second term joins the first only if its matches by path are few, and each of those costs 16 candidates. We put the 16 on the wrong
side, and `NamedTopology return` took 90 ms. Turning it round took the mean from 0.86-0.93 ms to 0.66-0.70, although the machine's load also fell.

## Scopes

Repositories are too many to label, and forks would multiply the sets. So a search with `repo:` or `org:` finds its scope's docs itself, if the
scope has fewer locations than the term has candidates. For 12 common words in 4 large repositories, the mean fell from 6.3 ms to 5.0, in single runs on
a shared machine. Half of what is left is finding the docs. Keeping those sets between searches wasn't tried.

Matches by path are no longer gathered up front where content will probably fill the page. That took about a tenth off a shard's CPU on generated text.
