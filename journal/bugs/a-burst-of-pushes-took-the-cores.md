# A burst of pushes took a gateway's cores

**How it showed.** With 900 clients pushing to a gateway of one core, a quarter of a light user's searches lacked shards. 1,024 pushes of 1 MiB took 2.3 GB. The review of 688d9fc found it.

**Cause.** Up to 1,024 small pushes parsed, hashed and compressed at once. Go has no priorities, so a search waited behind them at each step, and its round timed out inside the gateway.
A push's first chunk was read before any memory was reserved.

**Fix.** Parsing and compressing share three quarters of the cores. Decompressing has as many places of its own, and gives its place up while it waits for the client.
That bound alone changed nothing: 36 and 47 of 125 searches still failed. A goroutine that is handed a core through a channel runs next, so the line of pushes kept
those whom the network had woken waiting for half a second. With a yield after each hand-over, 0 of 125 failed, and 9,658 pushes landed where about 8,100 had.
A first chunk reserves its memory once it passes 64 KiB.

**Test.** `TestALineOfPushesLetsOtherGoroutinesRun`, `TestPushesWaitForTheirCoresButHoldNoneForASlowClient` and `TestSmallPushesShareABudgetOfWhichASenderHasHalf`.

**Cost.** A gateway that does nothing but import may leave a quarter of its cores idle. Past about 64 large pushes that wait, more get 429 at once.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
