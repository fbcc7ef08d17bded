# Replacing every catalog host stranded a gateway

**Found by** a model that tested the operator's tools.

**How it showed.** `--catalog-hosts` went from two hosts to two others, one machine at a time. The status allowed stopping the last old catalog. A gateway that still had the old list then answered 503 until it was restarted.

**Cause.** A process reads only from the catalogs on its own list, and the status knows only the list of the gateway that is asked. The manual gave no order.

**Fix.** The manual now has the new hosts added everywhere before the old ones leave, so every list keeps a running catalog.
The change in one step is still open, and no fix was tried. Clients would have to learn of all catalogs from the log, as they do of its leader.

**Test.** `TestAClientOutlivesEveryCatalogOnItsList` is marked.
