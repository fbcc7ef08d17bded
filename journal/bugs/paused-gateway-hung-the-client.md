# A paused gateway hung the client for ever

**Found by** a tester of the clients, by reading.

**How it showed.** A call to a gateway that takes the connection and says nothing never returned, so `spur sync --once` never ended.

**Cause.** Only searches and counts had a timeout.

**Fix.** Every call but a whole `verify` ends after 6 minutes in which the server neither takes nor gives a byte. A limit on the whole call would have cut off large pushes.

**Tests.** `TestNoCallWaitsForEverOnAPausedGateway`.

**Cost.** A timer for each call, and for each read of an answer.
