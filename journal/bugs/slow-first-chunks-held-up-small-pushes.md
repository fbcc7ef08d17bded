# Large pushes that had only begun held up small ones

**Found by** comparing the manual with its promises: a small push never waits for large ones.

**How it showed.** While 42 large pushes with one token were slow to send their first MiB, that token's other pushes of over 64 KiB waited, and got 429 after 30 s. With zstd windows of 8 MiB, 16 were enough.

**Cause.** Nothing tells a large push from a small one until its first MiB has come. So both reserved their first chunk and their window in one share, and held it while they waited for their clients.

**Fix.** A push that finds that share taken doesn't join its line. It reads its body, still compressed, to disk: to its end, or 1.25 MiB, which shows that it is large. It then reserves in a second share of the same budget, where nobody waits for a client.
A large push also moves to the large ones' budget as soon as its first chunk passes 1 MiB, and not at the end of that line.

All such pushes share one file, since a gateway with a low limit on open files has few to spare. If the disk fails, the push keeps the piece in hand and waits as it did before.

**What went wrong on the way.** At first they all wrote to that file at once. Hundreds waited in the kernel, each on a thread, and the threads' stacks took a gateway past the cap on addresses in `TestSlowAndSilentClientsHoldUpNoOther`, in some runs. Reads and writes now take turns under a lock: 14 threads at most in five runs, where there were 76 to 222.

**Weighed, and not built.**

- *Every first MiB on disk.* Each push would pay, and a compressed one's header would be judged only after its first MiB.
- *Charging a first chunk by its real size.* That moves the bound from 42 to about 128.
- *Breaking off the slow ones.* 43 honest uploads would then break each other off in turn.

**Tests.** `TestASmallPushDoesNotWaitForLargeOnesThatHaveOnlyBegun`, which was the marked test and now has zstd too, and the rest of `ingest/ahead_test.go`.
`TestSmallPushesShareABudgetOfWhichASenderHasHalf` had asked for the 429, and now checks the memory that is held.

**Cost.** None while there is room. Otherwise a write and a read of up to 1.25 MiB for each push, which is 2.5 GiB of `$TMPDIR` with all 2,048 places taken.
One token can hold three quarters of those two budgets for a moment, where it had half. A compressed push that found no room for its window hears of a wrong header only once it has been read ahead.
