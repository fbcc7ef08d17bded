# A gateway that had just started believed a drill's catalog

**Found by** a model that fixed [a drill's take-over](a-drill-stopped-or-took-over-the-cluster.md), as what that fix left.

**How it showed.** In a test, a gateway whose first connection was to a drill's catalog read from it until its own store had answered.

**Cause.** The first history that a gateway met counted at once, and the store was asked in the background.

**Fix.** The first connection to a catalog waits for the store's word, for up to 2 s.

**Test.** `TestAGatewayThatStartsAsksItsStoreBeforeItBelievesACatalog`.

**Cost.** A gateway starts later by a listing and a read, or by 2 s if the store is silent. Searches need no store, so it then believes the first catalog, as before.
