# A made-up export cursor skipped the limits

**How it showed.** It was found by reading, while the gateway's routes were put behind one door. A request with a cursor isn't checked for `too_broad`, and its age is read from the cursor, which had only a checksum.
So anyone could run an export that would have been refused, or keep one going past its hour. Its rounds were still queued and charged.

**Cause.** The cursor carried a decision of the gateway's, with nothing to show that a gateway had made it.

**Fix.** The query, the epoch and the time of the beginning are signed with the cluster secret. At first only the query's 64-bit checksum was, which a tester who read the code saw could be matched. Checking the cost again at each request would have needed no secret, but could refuse an honest export halfway.

**Test.** `TestOnlyAnExportThatWasAdmittedCanBeResumed`.

**Cost.** 34 bytes in a cursor. The caller isn't signed, since a token or an address may change during an export. So one that was admitted for a caller who reads little can be resumed by one who reads more.
