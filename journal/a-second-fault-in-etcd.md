# A second fault in etcd

**The problem.** [A member that starts](etcd-rejoin.md) waited for both others. With one down, a clean restart of another failed 519 of 519 searches, until the first returned.
Five members mend that. With three it stays so. The safety arguments are on the type `admission`.

## Three members can't outlast a crash

A is down, C runs, and B comes back from a crash. In one history, that is all. In another, C was cut off for a second, A and B committed a write, and then A died and B's disk was rolled back.
B's disk and C's memory are the same in both. If B may vote in the first, it loses the write in the second. No rule helps, so the manual advises five members for a large cluster.

A lease was considered: C knows that it led until a moment ago. But a restart outlasts an election timeout, and safety would then rest on clocks.

## Outlasting a clean restart was built, and removed

Commits 89bcd00e and 38a53072 have a third way to start, `resume`, which was never released. A member that stopped cleanly left a *farewell*: the end of its log and its vote in the memory of another member, its *keeper*, where no rollback reaches. If its disk still had those, and it hadn't run since, it had forgotten nothing.

| Draft | Its flaw, found by reasoning |
|---|---|
| Tell every member, and ask any | Start on the word of C, write, roll back to a copy made during the stop, and start on the word of A |
| Tell one, who forgets it when asked | A slow message could arrive after the next start. So it needs a ticket from the keeper's last answer |
| Ask while waiting, as for the other proofs | A member with an old disk may start because this one waits. So it asks before it opens its port |
| One keeper of five | A rejoin asks only three of the four others. Two keepers can't both be missed |

The scene above then had 0 of 227 searches fail, counted from five seconds after the restart. But a test from outside found two ways to lose acknowledged writes with one rolled-back disk:

1. **[An unchecked start asks no keeper](bugs/unchecked-start-left-its-farewell.md).** The keeper later attested a copy of the stopped disk, and 50 of 50 writes were lost on real processes. 38a53072 had the member go on asking, which didn't help if the keeper was out of reach for the whole run.
2. **An election counts on a waiting member to go on waiting.** One that had never reached its keeper could restart, resume, and make a quorum with a rolled-back member. This was found by reading, and not run.

Keeping acknowledged writes outranks availability, and five members give the same without a further proof. So the mechanism is deleted whole.

## Five members

A rejoin needs a majority that runs, and no longer every member. A start with no leader still needs all five.
Four of five would keep every committed entry, so that looked safe. It isn't: the silent member may have been elected with a vote that a rolled-back disk has forgotten, and the three that start could elect a second leader in the same term.
Raising their terms first would mend that, and means writing into etcd's own log. We left it. A host that is gone is replaced by an empty one, as before.

With five members, the scene above has 0 of 235 searches fail, counted from five seconds after the restart.

Five members in three zones are two, two and one. With a zone of two down, any restart of a third stops searches until the zone returns.

An existing cluster grows by `spur etcd move`, which needed no change.

## The quota

`--etcd-quota-mib` was 8 GiB, and etcd's own quota is twice that. The default is now 4 GiB. At the peak, pushes would stop after an estimated six hours without a checkpoint, where it was 13.
