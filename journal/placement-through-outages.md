# Placement through the loss of many machines

## The problem

Placement had been tested by replacing machines ten at a time. Four trials on real processes, each with a larger loss, broke it at d26cf91:

| Trial | What happened | Cause |
|---|---|---|
| 6 of 12 machines lost, the others' disks 60% full, then 6 new ones | The survivors filled up, and the new machines stayed nearly empty | The leader knew nothing of disks, and made no move while any shard was unsettled |
| All 12 down past `--rebuild-after`, and one returns | It was given 60 of 60 shards, and 11 machines were forgotten | Each process was judged lost by itself |
| 6 of 18 lost, 60 of 540 shards with them | Answers were partial until 356 of 360 replicas were rebuilt | Repairs went by shard number |
| 8 of 24 lost, and back again | 24 runs became 85, and a search called 19 processes, not 12 | Nothing remembered the layout |

Now the first ends with 20 shards on each machine, the second moves nothing, and the third is whole again after 100 replicas.

On 1,000 processes, a round of planning takes 2.7 to 2.9 ms at rest, as before. The round that finds a third of them lost takes 53 to 55 ms, where it took 99 to 119
(`BenchmarkPlanAtRest` and `BenchmarkPlanInAnOutage`, three runs each, in turn with d26cf91).

## A move names the replica that leaves

The map used to list only a move's new replica. When that served, the leader dropped whichever old one was on the fullest process. That guess is
right only if nothing else has changed, which is why moves waited for the whole cluster to settle. With `Placement.leaving`, a move is a
fact about one shard. Settled shards move while others are stuck, and a new leader ends the move that the old one began. One test of
uneven machines, which ended with loads of 19 to 21, now ends with 20 on each.

## Going back

`TestTheLayoutGoesBackWhenLostMachinesReturn` loses 8 of 24 simulated machines with 240 shards, and gives the calls of a search afterwards. It began with 12.
`TestRunsOutlastAThousandReplacements` gives the runs on 900 processes after machines were replaced under new names. d26cf91 had 1,002.

| Option | Calls, if all return at once | One at a time | Runs after replacements |
|---|---|---|---|
| A rebuilt replica remembers its home, and goes back | 13 | 15 | 992 |
| And balancing moves such stand-ins before other replicas | 12 | 12 | 1,077 |
| **And only while the cluster is smaller than it was** | 12 | 12 | 992 |

We had expected the first to be enough. But between returns the load is evened, and that moved replicas which had never left home. The second
fixed this and spoilt replacements: after a thousand of them nearly every replica stands in for some machine that will never return.
With the third the final map is exactly the first one. A return all at once builds 321 replicas, where 320 is the least. One at a time builds 481,
because each early machine takes more than its share until the next arrives.

Real processes then ended with 35 and 41 runs, where the simulation had 24. Its restores all took the same time, and no machine came back a moment
before the others. With both added, it showed three more faults. A process gave its own replicas away while its stand-ins were busy. Lost
processes were forgotten in mid-rebuild, so later stand-ins recorded too small a cluster. And a stand-in that was moving was counted twice against its home.
After those fixes, three trials on real processes each ended with 24 runs and 12 calls.

We didn't build a planner that computes the ideal runs and converges on them. It needs no memory, but the ideal runs all shift when one
machine joins. On paper that moves about a quarter of all replicas, where one machine's share would do.

## Free space

Each report has the disk's free bytes. A process takes a replica if, after all that it is building, it keeps room for one more replica in four.

| Reserve | Why not |
|---|---|
| A share of the disk, such as 15% | A laptop with a nearly full disk and shards of a few megabytes could rebuild nothing |
| One replica's size | Enough for a merge. With 100 shards to a process it leaves 1% for pushes |

The quarter is reasoned, and not tuned. In the first trial the survivors stopped at 76 to 84%. Shards with no replica get no exception, since a full disk stops the pushes of every shard on it.
Processes of one machine are taken to share a disk, so with a disk for each the reserve is larger than it need be.

## When most machines are down

The first idea was to stop while over half are *lost*. That has two holes. Machines that stop seconds apart become lost seconds apart, so the first
are rebuilt before the rule applies. And when the seventh of twelve returns, the other five are lost at once, though they are booting. So the
rule counts machines that are *down*, and `--rebuild-after` starts anew when the outage ends. Draining a machine overrides it.

## A restored backup

Its map named the old machines, so new ones served nothing until those were lost or drained. With the rule above that could be never. The replicas
of an earlier generation are useless anyway, so a restore now empties the map. A recovery in place keeps it: it may have fewer machines than `--min-nodes`,
and would wait for ever.

## Changing the number of replicas

`SetShape` only changes the number that repair works towards. That keeps every shard served, but cuts runs short, since each process builds four at a time wherever they are lacking.
On 12 simulated processes, going from 2 replicas to 3 left a search with 7 calls, where it had 6 and a new cluster has 4. Going on to 1 and back to 2 left 10. Nothing joins such runs yet.

## Where zones and weights would go

Neither is built. A zone's limit belongs in `mayTake`, which must disregard the replica that is leaving, or two zones allow no move. `keepers` needs the same limit, so that a cluster which
is given zones repairs itself. A dead zone must count until it is drained, so its last process can't be forgotten. Weights belong in `fairShare` and `isFuller`, and in the first deal.
`nodeChanges` copies a process field by field, and would drop both.
