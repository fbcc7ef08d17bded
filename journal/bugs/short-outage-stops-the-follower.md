# A short outage stopped `spur up` from following for minutes

**Found by** a tester of the clients.

**How it showed.** A gateway was paused for 10 s while `spur up` compared its sources with the server. The next commit became searchable after 160 s, with no lag and no warning.

**Cause.** The follower rests twenty times as long as a look has taken, and the comparison counted as part of the look.

**Fix.** Only the reading of the disk is timed.

**Test.** `TestASlowServerLengthensNoPause`.

**Cost.** None.
