# A host that was paused through a recovery answered from the old state

**Found by** a model that followed up [the leads on stores](../leads-on-stores-and-growth.md).

**How it showed.** The only etcd host was paused, `spur recover` ran elsewhere, and the host ran on. A token that the recovery had ended could search there.

**Cause.** A catalog compared its log with the store when it started, began to lead, or deleted something. Waking is none of those, and its own etcd still vouched for the old log.

**Fix.** A recovery takes seconds, since it waits for the archive to stand still. So a catalog that hasn't read the log for 2 seconds lists the archive, and stops if that has a later generation.
Reads, and the answers to writes, wait up to 3 seconds for the listing. The rule goes by reads of the log, and not by the process's own pauses, so it also holds if only etcd slept.

**What stays.** A host that can't reach the store learns nothing. It sees just what it would in an outage of the store, through which searches must go on (`TestAHostThatMissedARecoveryAnswersNothingWithoutItsStore`).
It stops once a listing succeeds. A model that tested the fix found two more gaps:

- A host that was cut off, and not paused, never looked. It took pushes that the recovered cluster lacked, for all 71 s that it was watched. Now a leader also looks after a gap of 3 seconds in its archiving (`TestAHostThatWasCutOffThroughARecoveryStopsOnceItReachesTheStore`).
  In one run it then stopped after 4 s, and had taken 14 pushes. Answers can't wait for that look, since a slow store has such gaps all the time, and so gets a listing after each.
- A leader that wakes goes on appending during its look. On a slow store, a follower that had stopped and restarted took those entries for proof, and answered for up to a second, in 4 of 8 runs. [That has its own page.](a-restarted-catalog-trusted-a-woken-leader.md)

**Test.** `TestAHostThatWasPausedThroughARecoveryAnswersNothing` pauses etcd, the catalog or both, and failed in all three without the fix. `TestAStoreThatIsSlowAfterAPauseHoldsAnswersOnlyOnce` keeps the wait from counting as the next silence.

**Cost.** One listing after each such silence. If the store is down then, that catalog answers 3 seconds later.
