# One stray member of etcd stopped the cluster

**Found by** a model that followed the operator's procedures with slips.

**How it showed.** A replacement founded an etcd of its own at a listed address. After a stall of the others, every catalog ended, and advised a recovery. `spur etcd move` also took three separate etcds for one.

**Cause.** One member's word was enough for an empty log, and nothing compared the clusters' ids.

**Fix.** An empty log needs a majority with one id. Answers with another id than the settled one fail, and that member shows as down, which also refuses a move. A witness that is alone counts for no list of three or more.

**Tests.** `TestAMemberOfAnotherEtcdIsPassedOver`.

**Cost.** A new cluster's first read asks a majority.
