# Pushes waited for each other's zstd windows

**How it showed.** Found by comparing the manual with its promises at 688d9fc: a backlog delays a push by up to 5 s and refuses none, and a small push never waits for large ones.
A body that is piped through zstd declares a window of megabytes, however small it is, and one token has room for 24 of 8 MiB.

**Cause.** A push holds its window while a backlog delays it. So the 25th was delayed twice, and the 169th got 429 after 30 s. A large push also kept its window in its token's share while it waited for its turn, and for all of its upload.

**Fix.** The delay counts from the push's arrival. A push that turns out to be large moves its window to the share of large pushes, as it does its first chunk.

**What it left.** Nothing tells a large push from a small one until its first MiB has come. So 42 slow uploads with one token held up that token's other pushes of over 64 KiB, until [those read ahead](slow-first-chunks-held-up-small-pushes.md).
And a gateway has no memory to keep a thousand large pushes waiting: past the share, one gets its 429 at once, and not after 30 s.

**Test.** `TestPushesThatWaitForEachOthersWindowsAreDelayedOnlyOnce` and `TestASmallPushDoesNotWaitForALargeOnesWindow`.

**Cost.** The 25th large push with a window of 8 MiB gets 429 at once, where it waited for up to 30 s. Spur's own client uses 1 MiB.
