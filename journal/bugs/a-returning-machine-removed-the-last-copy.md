# A returning machine removed the last good copy of a shard

**Found by** a tester of the core.

**How it showed.** Both machines of a shard were off for longer than `--rebuild-after`, and came back with sound disks while others were still restoring it. They removed their folders at once.
One bit of the checkpoint was bad, and a repository stayed damaged for good. With a good checkpoint and the store down, the shard stayed missing beside two whole copies.

**Cause.** The leader took a lost replica off the map in the entry that added its replacement. A process removes a folder that isn't in its assignment, unless some damage is known already.

**Fix.** A lost replica now leaves the map as one that moves does: when all that are to stay serve. A machine that returns before that still has the shard, serves it, and uploads a checkpoint if the others need one.
Having the process keep its folder until the shard serves was the other way. That would have saved the bytes, but left the shard missing, and healing to the operator.

**Tests.** `TestAMachineThatReturnsWhileItsShardIsRebuiltKeepsTheLastGoodCopy` and `TestALostReplicaStaysListedUntilItsReplacementServes`.

**Cost.** One more change of the map for each replica that is rebuilt. The status lists a lost machine's shards until they serve elsewhere.
