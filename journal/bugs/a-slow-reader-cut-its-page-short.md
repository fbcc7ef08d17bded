# A slow reader cut its own page short

**Found by** a tester of the core.

**How it showed.** Over 256 kbit/s, a page of 800 kB that takes 0.2 s had 364 of 900 files, `budget` and no cursor.

**Cause.** This round's fix for small pages that outlasted their timeout holds a page to it up to 512 KiB. The first write to the client comes at 256 KiB, and the time that it blocked counted.

**Fix.** The time spent writing is added to the page's deadlines.

**Tests.** `TestAPagesTimeoutLeavesOutTheTimeThatItsReaderTakes`.

**Cost.** Two readings of the clock for each result.
