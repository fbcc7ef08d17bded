# Twins were each left behind by another push, and their shard went missing

**How it showed.** In an independent check of the promises (seed 58402), 39 answers lacked a shard although one of its replicas had no fault. They said so. The store refused all reads of bundles, and a gateway had just died.

The run's record shows that one shard of a process's four was missing, for 3 s. That process's twin had just caught up. The visible epoch stopped about half a second after the gateway died, and moved on 4 s later without that shard. It came back when the store did.

**Cause.** A push is published half a second after one replica has staged it, if the other fails to. That one still counts as in sync until the visible epoch passes it, another half second later. Meanwhile a second push could be published on its word alone, and then neither twin could apply the log.
That fits the record and its times, but the processes' logs weren't kept, so it isn't proved to be what happened there.

**Fix.** A replica that has yet to stage a published push no longer lets another be published without its twin. `TestTwinsThatEachLackAnotherPushAreNotBothLeftBehind` fails without that.

**Cost.** The second push waits, as it would have half a second later. The leader checks only pushes that it is about to publish without some twin.
