# A leader that was cut off from a store without times kept the lead

**Found by** a tester of pushes.

**How it showed.** The S3 server gave the present as `Last-Modified`. With only the leader cut off from it, every push got 503 until the cut was mended. The last release took them.

**Cause.** A follower takes over after three probes of a second each. On such a store it must first [learn that stamps mean nothing](bug-leader-on-a-copy-of-the-store.md), which takes 1.1 seconds. Each probe cut that short.

**Fix.** That part of a probe goes on after the probe has ended, so the next one has the answer.

**Test.** `TestALeaderThatIsCutOffFromAStoreThatKeepsNoTimesIsRelieved`.

**Cost.** On such a store the first relief takes one more probe.
