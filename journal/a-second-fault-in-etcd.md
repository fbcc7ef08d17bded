# A second fault in etcd

**The problem.** [A member that starts](etcd-rejoin.md) waited for both others. With one down, a clean restart of another failed 519 of 519 searches, until the first returned.
The safety arguments are on the types `admission` and `farewell`.

## Three members can't outlast a crash

A is down, C runs, and B comes back from a crash. In one history, that is all. In another, C was cut off for a second, A and B committed a write, and then A died and B's disk was rolled back.
B's disk and C's memory are the same in both. If B may vote in the first, it loses the write in the second. No rule helps, so the manual advises five members for a large cluster.

A lease was considered: C knows that it led until a moment ago. But a restart outlasts an election timeout, and safety would then rest on clocks.

## They can outlast a clean restart

We first meant to stop there. But a member that stops cleanly can leave the end of its log and its vote in another member's memory, where no rollback reaches. If its disk still has those, it has forgotten nothing.

| Draft | Its flaw, found by reasoning |
|---|---|
| Tell every member, and ask any | Start on the word of C, write, roll back to a copy made during the stop, and start on the word of A |
| Tell one, who forgets it when asked | A slow message could arrive after the next start. So it needs a ticket from the keeper's last answer |
| Ask while waiting, as for the other proofs | A member with an old disk may start because this one waits. So it asks before it opens its port |
| One keeper of five | A rejoin asks only three of the four others. Two keepers can't both be missed |

A clean restart now needs no change of leader either. The scene above has 0 of 227 searches fail, counted from five seconds after the restart. During the restart itself there is no majority, and requests wait.

## Five members

A rejoin needs a majority that runs, and no longer every member. A start with no leader still needs all five.
Four of five would keep every committed entry, so that looked safe. It isn't: the silent member may have been elected with a vote that a rolled-back disk has forgotten, and the three that start could elect a second leader in the same term.
Raising their terms first would mend that, and means writing into etcd's own log. We left it. A host that is gone is replaced by an empty one, as before.

Five members in three zones are two, two and one. With a zone of two down, a clean restart costs its own length, and a crash stops searches until the zone returns.

An existing cluster grows by `spur etcd move`, which needed no change.

## The quota

`--etcd-quota-mib` was 8 GiB, and etcd's own quota is twice that. The default is now 4 GiB. At the peak, pushes would stop after an estimated six hours without a checkpoint, where it was 13.
