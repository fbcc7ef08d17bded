# A supervisor killed its gateway 15 seconds into a longer notice

**How it showed.** A model that tested growing a cluster found it. The load balancer was still sending to it.

**Cause.** All children had the same limit.

**Fix.** A gateway's limit begins after its `--stop-notice`.

**Test.** `TestASupervisorWaitsOutItsGatewaysStopNotice`.

**Cost.** None.
