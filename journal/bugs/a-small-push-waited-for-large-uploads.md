# A small push waited for large ones' uploads

**Found by** a tester of the core.

**How it showed.** With a store that took 3 s, a full push of one line over 20,000 files took 22 to 30 s beside large pushes, and 10 to 16 s without them.

**Cause.** Its removals made a bundle of over 2 MiB, which is stored by itself, and all such uploads waited in one line.

**Fix.** Small pushes have a line of their own.

**Tests.** `TestASmallPushDoesNotWaitForLargeOnesUploads`.

**Cost.** Up to 168 MiB more in a gateway, if many tokens send such pushes at once.
