# A leader that was cut off from a store without times kept the lead

**Found by** a tester of pushes.

**How it showed.** The S3 server gave the present as `Last-Modified`. With only the leader cut off from it, every push got 503 until the cut was mended. The last release took them.

**Cause.** A follower takes over after three probes of a second each. On such a store it must first [learn that stamps mean nothing](leader-on-a-copy-of-the-store.md), which takes 1.1 seconds. Each probe cut that short.

**Fix.** A probe [may take 3 seconds](no-relief-on-a-slow-store.md).
At first that part ran on with no limit, and later probes joined it. A tester made one request hang, which put the relief off until pushes got 503.

**Tests.** `TestALeaderThatIsCutOffFromAStoreThatKeepsNoTimesIsRelieved` and `TestAProbeThatHangsHoldsUpNoLaterOne`.

**Cost.** On such a store the first relief takes a second more. A probe that hangs can take 3 seconds, where it had 1.
