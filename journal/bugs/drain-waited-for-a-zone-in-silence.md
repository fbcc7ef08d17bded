# A drain waited in silence for a zone that was down

**Found by** a model that tested the operator's tools.

**How it showed.** With one of three zones down, `spur drain --wait` in another printed nothing and didn't end. The status advised more disk, though the disks were nearly empty.

**Cause.** A replica is dropped only once its shard has all the others, and no zone may hold the lost zone's. That counted as a lack of room, which only the status told of.

**Fix.** Both now name the zone's share, a machine that is down, and what ends the wait. The wait itself stays, since the drained replica is then one of the shard's few copies.

**Test.** `TestTheStatusNamesAZoneThatIsDownAndNotOnlySpace`. `TestADrainNamesAMachineThatIsStillWaitedFor` covers the time before `--rebuild-after`, in which the first fix still said nothing.

**Cost.** None.
