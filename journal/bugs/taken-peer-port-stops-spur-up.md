# A taken peer port kept `spur up --etcd-members 3` from starting

**Found by** a model that read [the fix for other ports](taken-port-stops-a-child.md), which had left it.

**Cause.** etcd keeps its members' addresses in its database, and only a quorum can change them. After a full stop there is none until they can call each other.

**Fix.** `spur up` has all three folders, and none is in use when it picks ports. So it notes the new addresses in each, and a member writes them into its database before etcd opens that. Ids, logs and votes stay as they were.
A member that only dialled out was weighed before. The others would have gone on sending to the old port, whose likeliest holder is a copy of the same cluster.

**What the first fix broke.** A model that tested it refilled the members of a young cluster in turn. Each replayed Raft's log from its first entry, learnt the old addresses there, and in the end none could call another.
Now the others first add empty entries, until etcd sends its database in place of the log. To log the new addresses instead would have had the member call the old ones meanwhile.
It also killed a cluster in its first 2 seconds, when no database listed the members yet. A member now flushes that before it serves.

**Test.** `TestThreeEtcdMembersWhosePeerPortsAreTakenGetOthers` takes all three ports, and then has each member refilled.

**Cost.** Such a member opens its database twice at each start.
