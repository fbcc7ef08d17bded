# A monorepo's queue got other owners' pushes refused

**Found by** a model that tested the bound on the backlog.

**How it showed.** A push of 300 MB was being indexed, and 17 of 0.9 MB waited behind it. Another owner's push of 100 KB got 429 after 30 s.

**Cause.** [The new bound on bulk](import-passed-the-bound-on-the-backlog.md) counted pushes that only wait for their own repository. One repository could so fill it.

**Fix.** Owners with little pending have a rate and a line of their own, and that rate leaves such pushes out. The monorepo's owner is still held back.

**Test.** `TestAMonoreposQueueHoldsBackNoOtherOwnersBulk`.

**Cost.** With both lines full, bulk can begin at twice the rate until the backlog shows it.
