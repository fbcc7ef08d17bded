# The start of a flood

## The problem

A flood cost others nothing once it was known, but [its first second](cost-of-a-search.md#a-flood) made their p99. One of huge alternations delayed them by up to a second.

## Method

128 shards with 50 MB ran in four processes, with all other roles, on two cores of a busy machine. A small client on a third core sent 100 searches for names a second, from 30 users.
One more user then began on 200 open connections at once, and threw the answers away. The client isn't in the repository. The figures are others' longest waits in the flood's first 1.5 s. In the 1.5 s before it, those were 8 to 19 ms, and once 37.

## Causes, and each change

A caller's first 16 requests had high priority, however many came just behind them. An alternation of 250 names held it for about 4 ms of planning that nothing counted, and then for 8 ms of counted work, in each process.
We think that the shards' silence meanwhile let more of the flood in, since the gateway's window opens while no answer comes.

| Build | Alternations of 250 names, ms | Weak regexes |
|---|---|---|
| Before | 605, 681 | 193, 127 |
| A query's planning counts against its allowance, so a very long one has none | 141, 113 | 102, 108 |
| **And a step loses its priority if its caller floods by the time that it asks the shards** (700cdea7) | 128, 86, 57, 78, 39 | 45, 16, 29, 15 |
| And open searches count by the length of their queries (ff73b545, reverted by 39416807) | 63, 39, 55 | 20, 27 |

The last gained too little for one more rule. [A cap on a caller's first requests](cost-of-a-search.md#a-flood) had failed, we think because the few that it left were still unbounded.
With the chosen build, floods of other kinds gave 9 ms for ordinary searches, 15 for regexes of paths, 23 for pages of 1,000 files, 34 for exports, and 26 and 38 for all kinds together.

## What remains

- **The goal of 1.2 times isn't shown.** Beside weak regexes the longest wait was 1.1 to 3 times the calm one, and beside alternations 4 to 11 times, which we put down to the gateway's and the catalog's parsing of the first 16.
- `spur-lab scenario weak` gave 9.7, 12.6 and 10.7 times for its mixed flood, and 13.6, 50 and 10.2 before. It had one core, on which it also decodes and checks the flood's exports and large pages. So that is mostly its own wait.
- Its good answers in an overload were 76 to 77% of the capacity, and 83 to 89% with an earlier build of main. We didn't find why. At 1,500 searches a second, the builds with and without the demotion gave up 69, 79 and 76%, and 70, 79 and 76%. The earlier build and the later gave up 70 and 77%, and 79 and 71%.
- The scheduler is no simpler than it was.
- A hopeless regex is refused in 111 to 116 ms, where it took 183 to 296, since [its DFA is quicker](planning-and-matching.md). `TestWeakRegexes` needs that much less of a core, and a machine that hardly runs can still fail it.
