# A store that was swapped took pushes for 10 seconds

**How it showed.** The author of [the store's marker](../store-has-an-identity.md) saw it by reading. If another store took the place of a running gateway's, as when a mount is lost, the next pushes were acknowledged into it.

**Cause.** A process trusted for 10 s that it had found the marker.

**Fix.** At first it read the marker again after each write of a push's objects. Now [the leader finds those objects](copy-of-the-store-takes-pushes.md), which also notices a store that is swapped and swapped back. A failure ends the old proof, so only what was already on its way reaches the wrong store.

`/readyz` stays 200. The store may be the same for every gateway, and a load balancer would then stop the searches, which need none.

**Test.** `TestNoPushIsAcknowledgedIntoAStoreThatWasSwapped`.

**Cost.** A push waits for one more small read of the store. Pushes that share their objects share that too.
