# An upgrade stalled with the free space that it asked for

**How it showed.** A model that tested upgrades gave each disk a fifth more free space than the changelog asked for. Nothing was indexed again in three minutes, the logs had 193 failed writes, and the status named no lack of room.

**Cause.** A segment was indexed again in pieces, or fetched from a twin, and those were then merged. That takes two copies, and several replicas did it at once.

**Fix.** The work [claims its room](../one-account-of-room.md), so replicas take turns, and the status says if it waits. With no room for two copies, the pieces take the old segment's place as they are, and ordinary merges join them later.

**Cost.** On such a disk a replica takes nothing from its twin, and has more segments for a while.

**Test.** `TestAnUpgradeWithRoomForOneCopyOfASegmentWritesOnlyOne`. The reproducer now stops all machines at once, as an upgrade from 5d20ddae must. With the same free space it took 9 s, and no write failed.
