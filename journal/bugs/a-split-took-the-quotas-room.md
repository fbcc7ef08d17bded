# A split took the room that quotas go by

**How it showed.** A model that checked the journal's limits began a split on the smallest disk that allowed it. 18 of 113 pushes of one file were refused.

**Cause.** Splits and quotas each had their own sums. The folder that a half was being cut in counted as used, on top of the room for a merge, and the split left nothing for a lone owner's quota.

**Fix.** Both draw on [one account](../one-account-of-room.md). A replica that is being built counts once, at its expected size. A split leaves the reserve, and an eighth of what the disk holds.

The reproducer then passed once and failed once. A crowded disk's free space is up to a second old, so halves that were cut within that second counted nowhere, and a second split began. The report now subtracts them.

**Cost.** A machine with 16 replicas or more needs more free space to split than it did.

**Tests.** `TestAReplicaThatIsBeingBuiltCountsOnce`, `TestAReplicaThatOpenedSinceTheLastAuditTakesItsRoomInTheReport`.
