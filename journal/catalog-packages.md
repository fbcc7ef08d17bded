# Cutting the catalog into packages

**The problem.** At 5d20ddae every rule of the catalog was a method of one of three types, and each method could reach every table, index and lock.
Embedding made it worse than the counts suggest: a `refChoice` embedded a `scope`, which embedded a `View`, which embedded the rows.
So no rule said what it depended on, and none could be tested without the whole fold.

| Type | Methods before (with promoted) | After (with promoted) |
|---|---|---|
| `state.txn` | 230 (399) | 49 (49) |
| `state.View` | 150 (170) | 20 (20) |
| `state.scope` | 46 (216) | 45 (45), in package `scope` |
| `catalog.replica` | 116 (119), and 47 fields | 56 (59), and 33 fields |
| `leader.splitter`, `leader.planner` | 14 (102), 38 (88) | 14 (14), 40 (40) |
| The largest new type, `identity.Txn` | | 31 (51) |

## The boundaries

A package owns some tables and their index in memory. Its `View` reads one epoch, and its `Txn` makes one entry's changes. Both name, as fields, the other packages
that they use, so the compiler keeps the dependencies in one direction. [state.go](../internal/cluster/catalog/state/state.go) lists them in that order.
`state.txn` keeps only what spans several owners: the order of an entry's steps, pushes, changes of settings and deletions.

Three dependencies ran both ways, and each became an interface or moved up:

- Joining a team begins embargoes, and an embargo asks who is in which team. `identity` now calls an interface of two methods, and knows nothing of repositories.
- Counting stale mirrors read both a search's scope and the syncs' groups. `syncs` now counts, through an interface that describes the scope.
- A salvaged checkpoint keeps bundles for repair, and damage asks for checkpoints. The first step moved up into `state.txn`.

From the replica came `follower` (is this database current?) and `storeguard` (is this the cluster's store?), and two types in the same package, `appender` and `confirmation`.
None has a pointer to the replica. The guard is given four functions, which say whether the replica leads, and since when.

## What we rejected

| Option | Why not |
|---|---|
| Only four packages: rows, identity, objects and scope | By a count of the methods, `txn` would have kept about 150. And `scope` reads repositories, damage, refilings and embargoes, so those had to stand below it anyway |
| Several types in one package, each with a pointer to `txn` | It meets the count, and hides nothing |
| Each table's letter as a private constant of its owner | Nothing would show that two tables share a letter, and the rules of old formats span owners. The letters stay in one file, and a test checks who names each. It lists four packages that name another's table, with their reasons |
| An interface for every dependency | Each would have one implementation, and would repeat that type's exported methods |
| One package for all old formats | It would need every owner's keys. An old rule stands in its owner's `legacy.go` |
| A `Txn` that doesn't embed its `View` | Every read in the fold would gain a prefix, and nothing would be hidden. This is the only embedding, one level deep |
| Moving format 5's rules out of the fold | They are some thirty conditions inside rules that are otherwise the same. Copies of those rules would be longer, and could drift |

## How we knew that nothing changed

A program moved the declarations and rewrote each reference by its type. It also reported each reference that pointed upwards, and those were undone by hand first.

The stored digests cover only formats 1 to 4, and the fixtures are short. So 5d20ddae's tests of the state, the leader and the simulation were run with a hook that recorded each entry, and a digest
of the rows that it wrote. The new code folded 183,700 of those entries, of all six formats, to the same rows. Three of the 1,784 logs differed, from the test that sets the last id directly in the database.

Two traps showed. In the fold, `View.Pending` was the backlog as the entry found it, and `txn.pushes` the live one. A salvage reads the first, so `checkpoints.Txn` must too.
And once two methods of the old teams' rules were exported under one name, one called itself.

## What it cost

The state's code grew by about 1,600 lines: imports, constructors, and a comment for each exported name. Times are of alternate runs on a busy machine.

| Benchmark | 5d20ddae | After |
|---|---|---|
| `Steady`, 40,000 repositories: mean entry | 5.3, 6.1, 5.8 ms | 5.1, 5.7, 5.5 ms |
| `Import` | 19.8, 19.3, 21.6, 19.9 ms | 20.8, 21.6, 15.5, 22.2 ms |
| `ChangeOfAccessWithRefs` | 715, 803, 927, 811 µs | 809, 776, 752, 808 µs |
| `BeginWithRefs`, `repo:o/1`, which now also [narrows the lists](lists-in-scope.md) | 12.3, 14.3, 14.8, 14.4 µs | 14.5, 15.0, 13.8, 15.9 µs |

A read builds the views of all packages, which takes one more allocation. An entry takes about twenty more.
