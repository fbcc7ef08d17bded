# A revoked token pushed 3 seconds after old files were put back

**Found by** a model that tried the manual's stated limits. [The earlier fixes](rollback-stays-hidden.md) left this.

**How it showed.** Old copies of etcd, the store and the catalog's disk were put back, and the shard process was paused. A revoked token's push got 200. Likewise, one process with an empty disk let revoked readers in, if the others were over 3 seconds late.

**Cause.** The argument that such a cluster equals a restarted one was wrong for copied files. The log has the stamps of the store's marker, and a copy has other stamps. That sign had been turned down because a snapshot of a disk lacks it, which is no reason to ignore it where it shows.

**Fix.** On a copy, no token is trusted until the processes of all zones or machines but one have confirmed the log, however long that takes. Drained machines don't count, so the admin can end the wait.
The leader soon gives the copy a marker of its own, after which a second restart would see nothing. So that marker carries the doubt, until one replaces it after the confirmation.

**Test.** `TestARollbackOfAllButTheShardsDisksLetsNoRevokedTokenPush` and `TestOnACopyOfTheStoreTokensWaitForAllMachinesButOne`. [The rest](../leaks-that-remain.md#a-rollback-of-every-disk) stays open.

**Cost.** Just after a store has been moved, push tokens need the shard processes too, and users wait while two zones are silent. The admin token needs neither. A field of the log's marker, in format 6.
A catalog that starts while a shard process is dead and the store hangs waits 14 seconds, where it waited 3.
