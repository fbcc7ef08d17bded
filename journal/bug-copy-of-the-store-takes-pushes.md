# A fresh copy of the store took pushes

**How it showed.** The author of [the store's marker](store-has-an-identity.md) saw it by reading. A gateway that was given a copy of the store, made since the catalog's leader began to lead, acknowledged pushes that the cluster's own store lacked.
Reading for the fix found three more of the kind. A shard process on the copy committed checkpoints there, and could call a later bundle lost. A catalog on the copy could take the lead, and make the copy the cluster's store.

**Cause.** The copy has the marker.

**Fix.** The cluster's store is the leader's, so the leader looks there for each new object of a push or a checkpoint before it logs the command. That replaces the uploader's second read of the marker. A shard process calls nothing lost until the leader has found its probe.
A new leader stops if its store's archive ends before the snapshot horizon, or if it lacks the newest bundle that was begun after that end. It takes no push before it has checked.

| Option | Why not |
|---|---|
| Replace the marker more often | It only shortens the time |
| Let any catalog look | A machine's gateway and catalog have the same flags, so they would be on the copy together |
| Wait until the uploader's store shows the leader's next archive object | Up to a second for each push |
| Take the push if the leader's store doesn't answer | Failing to see proves nothing. Instead [such a leader gives way](bug-leader-that-cannot-checkpoint-stays.md) |

A new leader still takes a copy for the store if that lacks only pushes whose upload began before the copy was made, and the copy is younger than `--snapshot-age`.

**Tests.** `TestNoPushIsAcknowledgedIntoACopyOfTheStore`, `TestTheLogNamesNoObjectThatOnlyACopyOfTheStoreHas`, `TestACopyOfTheStoreFailsAProbe` and `TestACatalogOnACopyOfTheStoreDoesNotLead`.

**Cost.** A push waits for one `HEAD` of each of its objects, side by side, where it waited for one read of the marker. The leader makes them: one for each object, however many pushes share it. Pushes now need the leader to reach the store.
If the store loses a bundle in the second before the leader crashes, the next one takes it for a copy, and asks for `spur adopt-store`.
