# A fresh copy of the store took pushes

**How it showed.** The author of [the store's marker](../store-has-an-identity.md) saw it by reading. A gateway that was given a copy of the store, made since the catalog's leader began to lead, acknowledged pushes that the cluster's own store lacked.
Reading for the fix found three more of the kind. A shard process on the copy committed checkpoints there, and could call a later bundle lost. A catalog on the copy could take the lead, and make the copy the cluster's store.

**Cause.** The copy has the marker.

**Fix.** The cluster's store is the leader's, so the leader looks there for each new object of a push or a checkpoint before it logs the command. That replaces the uploader's second read of the marker. A shard process calls nothing lost until the leader has found its probe.

The log names the archive's newest object. A follower that lacks it lets the others take the lead first. A new leader that lacks it takes no push until it has listed the archive, and stops if that ends before the snapshot horizon.

| Option | Why not |
|---|---|
| Replace the marker more often | It only shortens the time |
| Let any catalog look | A machine's gateway and catalog have the same flags, so they would be on the copy together |
| Wait until the uploader's store shows the leader's next archive object | Up to a second for each push |
| Stop a new leader that lacks the newest bundle | Tried, and undone. A tester of the cluster lost that one bundle along with the leader, and every catalog then stopped, for good |
| Have every new leader list the archive before it takes a push | Tried. By default that is twice 7,200 names in pages of 100, so seconds at each change of leader |
| Take the push if the leader's store doesn't answer | Failing to see proves nothing. Instead [such a leader gives way](leader-that-cannot-checkpoint-stays.md) |

That left a catalog which is itself on the copy, and leads. [A later fix](leader-on-a-copy-of-the-store.md) ended that.

**Tests.** `TestNoPushIsAcknowledgedIntoACopyOfTheStore`, `TestAShardProcessOnACopyOfTheStoreGivesNothingUp`, and those of `catalog/stored_test.go`.

**Cost.** A push waits for one `HEAD` of each of its objects, side by side, where it waited for one read of the marker. The leader makes them: one for each object, however many pushes share it.
If only the leader loses its way to the store, pushes wait about 6 seconds for another, where they didn't wait. One entry a second names an object of the archive.
