# Groups of repositories are sets of ids

A company often has one organisation with thousands of repositories. There `org:` means everything, and a team's code could be named only by listing it with `OR`. We wanted globs, subgroups and topics, for at most 5 ms more on a catalog of a million, with no trace of hidden names or topics in an answer or in its time.

## Where the set is made

| Way | Why not |
|---|---|
| Store topics with each location, as `is:fork` is | A change of topics would refile every file, and globs would still need names on shards |
| Rewrite the query as an `OR` of names | At most 256 terms, and each page would have to list them again at its snapshot |
| **The catalog sends a bitmap of ids for each term, as it does for refs** | It goes to every shard process: about 2 bytes for each repository, or up to 10 if they are few and far apart |

## Finding the ids

One walk through the table of names would be quickest, but its time would tell how many hidden names begin with any text that the caller chooses. So the catalog reads the same range in the public's index by name, and in that of each of the caller's reader lists. Topics got a second such index, with the name last. So the rest of a query narrows a topic: `topic:go org:acme` reads only that owner's rows, and isn't refused for the world's other Go repositories.

`BenchmarkBeginWithGroups` has one owner with a million repositories, and selects a team's thousand. These are from three cores of a machine that was overloaded throughout:

| The caller is in | `Begin` takes | Charged |
|---|---|---|
| Any lists, with no group in the query | 0.01 to 0.02 ms | 0 |
| None, as the admin | 1.0 ms | 0.4 ms |
| 50 of the owner's lists | 0.9 to 1.2 ms | 0.4 ms |
| 5,000, of one repository each | 5.9 ms | 10.5 ms |
| 5,000, of 60 each | 17 to 21 ms | 10.5 ms |

**The last two miss the goal.** Each list takes a seek in Pebble: about 1 µs if its neighbour is in the same block, and 3 µs otherwise, mostly in cache misses. We guessed that setting the iterator's bounds and building keys was the cost. Removing both changed the last row from 20 to 26 ms to what it is now, which is within this machine's noise. Only a copy of each list's names in memory would avoid the seeks, and it would have to be loaded for the first search and kept in step. We didn't build it.

## On shards

The first version found a group's positions in each run before anything else, as it does for a `repo:`. But that is a lookup for each repository, in a table on disk, and 2,000 shards would each do it for a word that few of them have. `BenchmarkMillionRepositories` gives a first page on one shard, whose million repositories each have a file:

| Group | The word is in | At first | Looked up only for many candidates | And the lookups kept |
|---|---|---|---|---|
| 1,000 | No file, or one | 3.5 to 4.3 ms | 0.03 to 0.07 ms | |
| 1,000 | One in 97, or all | 3.5 to 4.1 ms | The same plan | 2.3 to 2.8 ms |
| 99,000 | No file, or one | 195 to 200 ms | 0.07 to 0.14 ms | |
| 99,000 | One in 97 | 188 ms | 0.9 ms | |
| 99,000 | All | 197 ms | The same plan | 97 ms |

Those are CPU times of the process. Here every repository of the group is on the shard, which is the worst case for keeping: on a wide cluster most lookups find nothing, and cost nothing the second time.

The last row would take about 1 ms if it tested candidates instead. But that holds only if the group's files rank early, and otherwise it reads the whole shard's candidates, so we left it.

## During an upgrade

`topic:x` was text in the last release, and `repo:a/*` a name. Refusing them until the upgrade is finished wasn't enough: an old gateway and an old catalog can still send one to a new shard process, whose twin is old. So the parser takes an edition, and all three roles read a query by the format of its first page.

## `--exclude`

Treating an excluded repository as one that has left its source would have deleted it, and ignoring it would have left it public after its host had closed it. So it stays in the sync's plan with the rules for a source that can't be read, which only ever narrow access.
