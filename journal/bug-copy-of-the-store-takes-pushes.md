# A fresh copy of the store takes pushes

**How it showed.** The author of [the store's marker](store-has-an-identity.md) saw it by reading. A gateway that is given a copy of the store, made since the catalog's leader began to lead, acknowledges pushes that the cluster's own store lacks.

**Cause.** The copy has the marker.

**Fix.** None: **this is still open.** A marker that is replaced more often would only shorten the time. It takes the leader's finding each push's objects in its own store, which was not built.

**Test.** `TestNoPushIsAcknowledgedIntoACopyOfTheStore` is marked as a known bug.

**Cost.** None.
