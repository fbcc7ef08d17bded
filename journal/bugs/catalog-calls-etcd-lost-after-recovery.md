# Just after a recovery, a catalog said that etcd was lost

**Found by** a tester of the core.

**How it showed.** In one of six recoveries with no fault, a catalog exited and told the operator to run `spur recover` again. A restart cured it, and nothing was lost. With the first catalog killed as it began the log, it was four of four.

**Cause.** A recovery's first entry is written with an anchor for that very epoch. Another catalog could restore that checkpoint before the writer had told the witnesses, and then took their answer of 0 for a fork.

**Fix.** Handing out an anchor is handing out entries, so the head is witnessed first, as for any entry.

**Tests.** `TestAnAnchorIsHandedOutOnlyOnceItsEntryIsWitnessed`.

**Cost.** A catalog's start makes two more calls to etcd.
