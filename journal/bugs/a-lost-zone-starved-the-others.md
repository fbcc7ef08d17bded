# Losing a zone made healthy shard processes count as down

**How it showed.** With five or more gateways in each zone, searches lacked up to a third of the shards for a second or two. A model that checked a record of requests under faults found it.

**Cause.** A process tried gateways in order of address, for 0.8 s each. A zone's subnet is one run of that order.

**Fix.** The order takes the list's two halves in turn. That leaves a zone within two changes, whether its addresses are one run or alternate with the others'.

**Test.** `TestAProcessTriesAtMostTwoGatewaysOfALostZone`.

**Cost.** None known. The order doesn't know the gateways' zones, so scattered addresses, or a zone with over half of the gateways, may still take more changes.
