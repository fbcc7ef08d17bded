# A machine without room was given replicas without end

**How it showed.** A model that tested upgrades and restarts joined a machine whose disk was too small for any replica. In 40 s it was given four replicas 38 times, and 596 downloads failed.

**Cause.** A process with no replica names no history, so the catalog dropped the free space from its report. A disk that was unknown passed for one with room.

**Fix.** The catalog keeps the free space. A copy or a restore also claims its room before it downloads anything.

**Cost.** None.

**Test.** `TestAMachineWithoutRoomIsGivenNoReplica`.
