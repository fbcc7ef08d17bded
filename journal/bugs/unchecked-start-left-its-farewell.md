# An unchecked start left its farewell standing

**How it showed.** Found by reading, and then on real processes. A member stopped cleanly, and was started with `--unchecked` while the keeper of its farewell was paused.
It acknowledged 50 writes with the third member. Both crashed, and its disk was put back as it had stopped. The keeper attested that disk, and the two lost all 50.

**Cause.** A farewell counts once because every start asks a keeper. An unchecked start is the one that needs no answer, and the keeper then held the farewell for as long as it ran.

**Fix.** At first, the member asked each other one until it had answered (38a53072). But a keeper that is out of reach for the whole run sees just what it would if both others had been down.
So [farewells were removed](../a-second-fault-in-etcd.md), and no member starts on a keeper's word.

**Test.** `TestACopyOfAStoppedMemberWaitsForTheOnlyCurrentDisk`.
