# Replacing every catalog host stranded a gateway

**Found by** a model that tested the operator's tools.

**How it showed.** `--catalog-hosts` went from two hosts to two others, one machine at a time. The status allowed stopping the last old catalog. A gateway that still had the old list then answered 503 until it was restarted.

**Cause.** A process read only from the catalogs on its own list, and the status knew only the list of the gateway that was asked. The manual gave no order.

**Fix.** At first only the manual changed, which was no fix. Every catalog already kept asking the leader who scrubs, so the leader knows which ones run. It now names them in its answer to each gateway's report, and gateways
pass them on in their briefings. A client calls those after its own list, and forgets one a minute after it was last named. The status therefore counts all catalogs too, whichever gateway is asked.
Putting the list in the log would have made it wait for `spur upgrade finish`, and polling would have had thousands of shard processes call the catalogs.

**Test.** `TestAClientOutlivesEveryCatalogOnItsList` and `TestAClientLearnsOfAFollowerBeforeItsOnlyCatalogStops`.

**Cost.** A few addresses in each of those messages, and no call. Nothing is stored, so a process that starts still needs a running catalog on its list.
