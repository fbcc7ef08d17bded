# One token's slow large pushes can hold all of the pool

**Found by** a tester of the gateway's fixes.

**How it showed.** By reading, and then in a test with a small pool. A large push whose client is slow keeps over 3 MiB of the 576, and is broken off only if 128 KiB take it 15 s. So well over a hundred that trickle faster leave no room for another token's.

**Cause.** The pool of large pushes has no share for each token.

**Fix.** None was tried: **this is still open.** A token that holds over half of the pool could give way to another at once. That would also break off a slow import that has done nothing wrong, so it needs care.

**Tests.** `TestOneSendersSlowLargePushesLeaveMemoryForAnothers` is marked as a known bug.

**Cost.** None.
