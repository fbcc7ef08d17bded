# A store that refused a connection was blamed on the server

**Found by** a tester of the operator's tools.

**How it showed.** When S3 refused a connection, `spur backup` asked whether the server was running, and advised `spur up`.

**Cause.** Every refused connection got that hint.

**Fix.** Only a command that has `--server` gives it.

**Tests.** `TestOnlyACommandThatCallsTheServerAsksIfItRuns`.

**Cost.** None.
