# An endpoint with an empty bucket kept a catalog from starting

**Found by** a model that read the journal and the stated limits.

**How it showed.** It was seen once, and the next start worked.

**Cause.** A listing is one endpoint's, and one without the marker ended the catalog.

**Fix.** The catalog first reads the marker, which asks every endpoint. If that finds it, the catalog tries again.

**Tests.** `TestAListingThatLacksTheMarkerEndsNoCatalog`.

**Cost.** None.
