# One token's slow large pushes shut out all others'

**Found by** a tester of the core.

**How it showed.** One token had 64 uploads that stalled in a long first line. Every other token's large push got 429 at once, and none of the 64 was broken off. 688d9fc took those pushes.

**Cause.** So that small pushes need not wait for large ones, a large push's first chunk and zstd window were moved to one account for all of them. Shares and the dropping of stalled clients go by account, so neither worked between large pushes.

**Fix.** Large pushes move to a budget of their own, in which each token has its account.

**Tests.** `TestOneSendersLargePushesLeaveRoomForAnothers`.

**Cost.** The budgets for bodies add up to 1 GiB, where they were 768 MiB. One token can take 512 MiB of them, where it could take 576. It has 42 small bodies arriving at a time, and not 64.
