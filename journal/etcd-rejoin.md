# Bringing back an etcd member whose disk can't be trusted

## The problem

Raft assumes that a member never forgets what it acknowledged. A disk restored from a copy has forgotten, and from the
inside it looks just like one that lags. With member A down, B and C take 50 writes; B is rolled back, C dies, and A and
B elect a leader. A trial of stock etcd before we began lost 50 of 50 acknowledged writes so.
`TestUncheckedTheyLoseFiftyOfFiftyAndReadersStop` repeats it with our guard off, and gets the same number.

No marker on the disk can help, since it is rolled back with the rest. So every start is treated as a rollback.

## When the other two have a leader

**As a learner** (commit 37e464e) was the plan: remove the member, wipe it, add it as a learner, promote it.

**By a change of leader** came from asking what an old disk actually breaks. There are three things. An entry may now be
on only one other disk. The leader's record of how much the member holds is too high. And it may vote twice in a term.
If the other two change leader and each applies a new write, all three are gone, and what is left is an ordinary
follower that is behind. Its vote is harmless: any candidate but itself holds every committed entry, and it can't win
without them.

| | Learner | Change of leader |
|---|---|---|
| Restart of a follower with 200 MB of log, until it serves | 2.6 s | 0.7 s, and 1.0 s in another run |
| Longest wait of a write meanwhile | 144 ms | 205 ms, and 427 ms |
| Data sent | all of it, at every restart | what it missed |
| 8 rounds of random crashes and rollbacks, 3 seeds | 57 to 68 s | 22 to 24 s |
| Power cut during a rejoin | **never came back** | passes |

(`BenchmarkRejoin`, `TestRandomCrashesAndRollbacksLoseNothing` and `TestAPowerCutDuringARejoinLosesNothing` in
test/etcd. Single runs on a 32-vCPU Intel Xeon VM with a load average of 100 to 290, so only large ratios count.)

The learner's hang decided it. The cut came half a second after a member had begun to rejoin. On restart that member
tied for the longest log and so started, and a voter was held back; by all signs the first was still a learner, which
left one voter of two. That can be mended, by comparing memberships as well as logs, but each step of a reconfiguration
is then another state to recover from, and in some of them the loss of one disk ends the quorum for good. With a change
of leader the membership never changes. The learner was slower in the random test because etcd refuses to reconfigure
until its peers have been connected for 5 s.

The price is one change of leader at every restart, which can cost a write one hedge of 200 ms, or two. We could skip it
when the leader's record isn't ahead of the disk, but then the rare path would be the only one that matters, and seldom run.

Is the change of leader needed, or only the write? Without it, both an old and an empty disk panic with
`tocommit(2116) is out of range`: a leader never lowers its record.

## When they have none

The first idea was that the member with the longest log starts alone with `ForceNewCluster`, and the others join it.
Reading etcd's source ended that: it drops entries past the stored commit index, which trails what was acknowledged.

Starting all three once they have compared logs isn't enough either, since the two short logs can still elect each
other. So the waiting member with the shortest log goes on waiting. The two that run then include the longest, and Raft
elects nobody else. The same rule covers a first start, where all logs are empty, and two restarts beside a member that
kept running.

The real-process test of the 50 writes turned out to be a weak check of this. With the comparison removed it failed in
only 1 run of 10, because the good disk usually wins the race anyway. `TestExactlyTwoStartAndOneOfThemHasTheLongestLog`
tries every order of decisions instead, and fails at once.

## What it costs

With two members down, one returning isn't enough, though a stock etcd would go on. That is the very case of the 50
writes, so only an operator's `--unchecked` ends it. Five members, of which one may restart while
another is down, [came later](a-second-fault-in-etcd.md).

Two things must answer before etcd runs, so Spur owns the peer port and hands Raft's requests on. And one hole showed
only on rereading: started without `--members`, a folder of a trio would have skipped the check and still dialled its
peers. The folder now records whose it is.

## A full quota

Documenting the way out of a full etcd showed that there was none. Trimming follows a checkpoint, which is a write; the
quota was a constant; and etcd keeps its alarm until someone clears it, which no tool could do behind the cluster's TLS.
So the quota became a flag, and a member clears the alarm when it starts.

The test of that then hung on a second fault. The write that a rejoining member asks of the others was a put, which a full
etcd refuses, so a member restarted in that state never came back. It is now the deletion of an absent key, which goes
through Raft all the same.

## Reads through a failure

etcd's client keeps sending to a paused member, so the log uses the gRPC stubs, with a connection for each member. A
call that is unanswered after 50 ms is joined by one to the next member, and is not cancelled: a request forwarded to a
dead leader is never answered, while on a slow disk a fixed short deadline would fail every attempt. A repeated append is
safe because it is a compare-and-swap that recognises its own entry. docs/performance/catalog.md has the stalls.

The first version of that benchmark reported 10 ms at worst for a paused follower, below the hedge's delay. It had never
paused the member that the client preferred. It now makes the victim the client's first choice, and gives 56 ms.
