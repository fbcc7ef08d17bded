# A catalog that was being added stopped all writes on gateways with the old list

**How it showed.** Found by a tester of operations. `--catalog-hosts` was changed one machine at a time, as the manual says. The new catalog took the lead, and each gateway that had yet to restart answered every write, and the status, with 503.

**Cause.** A client called only the catalogs in its list, and any catalog may lead.

**Fix.** When a call for the leader is refused, the client asks any catalog who wrote the newest entry, at most once a second. If that address isn't in its list, such calls go on to it.

**Test.** `TestWritesReachALeaderThatTheClientsListLacks`.

**Cost.** A refusal and one more hop for each such call, until that machine is restarted.
