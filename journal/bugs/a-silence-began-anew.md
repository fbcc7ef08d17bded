# A silence began anew every five seconds

**How it showed.** After a change moved its timing, the test that compares owners with direct calls found a count whose paused shards were late, where they had been missing a moment before.

**Cause.** A ping times out after 5 s, and that ended the peer's silence unless the catalog had marked it down. So if only one gateway couldn't reach a pair, its searches waited for that pair again every five seconds, and one that ended just then said `budget` in place of `shards_missing`.

**Fix.** While requests still ask for pings, one that times out is followed by the next, and the silence goes on. `TestALastingSilenceIsWaitedOutOnlyOnce` shows it. A ping that fails sooner, as when a dial does, still ends the silence.

**Cost.** None that we know of. There is still one ping at a time.
