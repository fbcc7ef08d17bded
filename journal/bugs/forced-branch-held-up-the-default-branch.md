# A branch that was always force-pushed held up the default branch

**Found by** a model that tested the earlier fixes.

**How it showed.** A bot rewrote one selected branch more often than a step took. Every pass failed, and the default branch kept text that had been removed.

**Cause.** The second look at an organisation's path failed the whole step for any ref that it couldn't confirm.

**Fix.** Only such refs wait. The pass still fails, and names one.

**Test.** `TestABranchThatIsAlwaysForcedHoldsUpNoOther`.

**Cost.** None was measured.
