# Rolling upgrades

**The problem.** Every upgrade was a full stop. The certificate named one protocol, the leader wrote its binary's format, which stopped older catalogs, and an unknown manifest, run, bundle or tree counted as damage. An old replica beside a new one could have logged a loss.

## One number

The log, the protocol and the shards' files could each have had a version that is negotiated. That makes three upgrades that can each be half done. Instead the cluster has one format, that of the log's newest entry, and a release serves a range of them. The certificate lists the range, and `spur upgrade finish` has the leader write one entry in the next format.

| Choice | Taken | Instead of | Because |
|---|---|---|---|
| What raises the format | The entry that carries the command is itself in the new one | A command whose fold sets a field, which the next entry obeys | There is then no state that says 6 while its rows are of 5 |
| Who checks that no old process runs | The gateway, from the status | The fold | The check is a courtesy. A process can start just after any check, so safety must come from that process ending |
| How an old process learns | The format is on every update, on `Begin` and on `GetCheckpoints` | Closing its connections, and refusing its certificate | It must be told why. A certificate that means "end yourself" would let one process of a far later release stop a whole cluster |
| A shard's files | A new release writes new files at once, and takes no routine checkpoint until the finish | Keeping the old writer | No writer is ever kept for old programs. Going back costs a restore, and the log floor stands still meanwhile |
| The folder that can't be read | Its segments are kept as rescued, which go once the shard is whole | Setting it aside | That would double each disk until an operator looked |
| `spur up` | Finishes by itself | Asking | Its user would never run the command, and its checkpoints would stop |

## Too new, or a flipped bit

A version byte proves nothing unless a good checksum covers it. Bundles, trees, archive objects, runs and segments had that already. A shard's manifest didn't, so from version 3 on its checksum covers the version. The format byte of etcd's values isn't hashed, and a member that calls its head damaged has itself refilled. So that byte is never raised, and only payloads have versions.

Returning another error wasn't enough. Three callers gave data up after any failure that repeated while the store worked: the scrub, a replica's read of a bundle, and a salvage's read of a tree. Each now stops at this error. A replica that has met a later folder or checkpoint never reports that it can't be restored.

## The next release, for tests

No earlier release can roll, so the tests need a later one. A build tag would put a second set of constants, and a hook in the fold, in the tree. `go build -overlay` needs neither: the harness makes six replacements in copies of four files, and fails by name if a pattern no longer matches.

Each time a catalog of the next release stops before the finish, its rows are compared with this release's fold of the archive. After the finish, three catalogs are stopped at one entry and compared with each other.

## Leaving gracefully

Three things made a stop cost more than it had to. The times are those of the timers involved, and their gains weren't measured apart.

| What | Was | Now |
|---|---|---|
| The catalog's leader stops | Writes waited 1.5 s for an election | Its last entry resigns, and another stands at its next look, within 100 ms |
| A catalog's etcd member stops | Its watch fell silent, and was dropped after 50 to 450 ms, while searches waited for entries | A failed watch is dropped at once |
| A gateway stops | Its feeds stayed open for 500 ms with nothing behind them | They close at once, and shard processes turn to another gateway |

A gateway's clients need its load balancer to turn away first, which is what `--stop-notice` is for.

## Coming back

Three machines each had one core and one process of every role, behind a balancer that checks `/readyz`. `spur-lab load` sent 100 searches, 10 pushes and 2 changes of access a second to 200 generated repositories in 6 shards, with a folder as the store. 20 calm seconds alternated with a restart of all three machines in about 19 s. The load shared those cores, and the host was busy with other work, so the calm p99 itself ranged from 18 to 56 ms.

No request failed and no answer lacked a shard, in any run. Pushes were searchable within a second. The stops hardly showed. The slow searches came about half a second after a machine had started, when its replicas were open and still replaying, and the first requests waited up to 200 ms for each. A replica that hasn't reached the head that it was opened at now declines at once.

| Search p99 in ms, calm and then while rolling | | | | |
|---|---|---|---|---|
| Requests wait for a replica that replays | 42, 82 | 41, 85 | 41, 69 | 49, 100 |
| It declines | 49, 35 | 32, 47 | 33, 75 | 40, 68 |

So the goal of twice the calm p99 was met in three rolls of four, and missed once at 2.3 times. An earlier pair, with the load at the servers' own priority, showed no difference between the two. What is left is probably that one core starts four processes while its replicas begin to answer. Going back costs more, since each replica restores and replays: 54 ms against 23, measured once, before that change. None of this has been run on separate machines or full shards.

## Not built

Twins that rank or match differently would skip files between pages. So a change of matching, tiers or definitions must wait for the finish. A view and a cursor now name their rules, and [segments keep the old definitions](bugs/a-cursor-passed-over-a-corrected-file.md). Nothing detects a later change that forgets to do so. The corrections to `uses:` don't wait, so in mid-upgrade twins may differ on whether such a file matches.
