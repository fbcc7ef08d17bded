# A burst of pushes still fails a few searches, now and then

**Found by** running the earlier reproducers again.

**How it showed.** A gateway on one core took three times the pushes that keep it about half busy. In one run, at 170 pushes a second and beside a busy store, 9 of 485 searches got `budget` or 503, and 619 pushes got 429. In the next, at 152 a second on an idle machine, none did.

**Cause.** Not known. With one core, the share that pushes may use is that whole core.

**Fix.** None: **this is still open, and no fix was tried.**

**Tests.** None, since nothing that forces it is known.

**Cost.** None.
