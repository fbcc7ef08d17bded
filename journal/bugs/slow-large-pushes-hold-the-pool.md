# One token's slow large pushes could hold all of the pool

**Found by** a tester of the gateway's fixes.

**How it showed.** By reading, and then in a test with a small pool. A large push whose client is slow keeps over 3 MiB of the 576, and was broken off only if 128 KiB took it 15 s. So well over a hundred that trickled faster left no room for another token's.

**Cause.** The pool of large pushes had no share for each token, and one line for all.

**Fix.** Among new pushes, that of the token that holds least goes first, which is enough while pushes keep ending. One that has waited for 20 s takes its memory from other tokens' newest pushes, which are broken off.
It does so only if that makes it fit, and leaves each of those tokens as much as its own will hold. The rule doesn't ask how fast a client sends, so no pace gets round it.

**Weighed, and not built.**

- *Half of the pool for each token,* as in the other budgets. Most clusters push with one token. It would have six imports at a time in place of twelve, and none beside a push of 3 million files.
- *No new push while a token's slow ones hold half.* A slow push grows after it is let in, from 3 MiB to 7 or more, so 90 would still fill the pool.

**Tests.** `TestOneSendersSlowLargePushesLeaveMemoryForAnothers` and the rest of `ingest/share_test.go`. The first was the marked test. Its pool is now three pushes wide, since in the old one the slow token held less than one push needs.

**Cost.** An import that has done nothing wrong can be broken off, if it is its token's newest, the pool is full, and for 20 s no push has made room for another token's.
The memory changes hands at once, so a gateway is over its budget for the moment that the loser takes to end. A push that needs over half of the pool can still get 429 beside others.
