# Long-running commands sent the admin token to a stopped cluster's port

**How it showed.** Found by the review of 688d9fc. `spur mcp` and `spur sync` outlived `spur up`, and sent its token to the next program on that port.

**Cause.** The note of the running cluster was checked once, at the start.

**Fix.** It is checked for each new connection, after the dial and before anything is sent. A run holds its port for longer than its note. A later run on the same folder and port counts, so these commands outlast a restart.

**Test.** `TestTheTokenGoesNowhereOnceTheClusterHasStopped`.

**Cost.** A folder is read for each connection.
