# An etcd member crashed as it stopped

**Found by** the author of another fix, when it failed a test of recovery by chance.

**How it showed.** A member that was being stopped ended with a nil pointer in etcd's `Status`. Nothing was lost, but a crash fails any test that runs real processes.

**Cause.** gRPC's `Stop` closes the connections and doesn't wait for the calls. etcd then closed its database under one that was still reading. We inferred that order from the trace, since the member's log had nothing else.

**Fix.** `Stop` waits for the calls, all of which it has cancelled.

**Test.** `TestAMemberEndsItsCallsBeforeItClosesItsDatabase`.

**Cost.** A member that stops hands over the lead only once its calls have returned.
