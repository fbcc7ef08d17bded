# A detour was given up for the silence of the way that it avoided

**How it showed.** [On 459 machines](../a-thousand-machines.md), 31 answers lacked 2 to 328 shards, within 3 s of a zone's return. Only that zone's gateways counted such answers.

**Cause.** A gateway that returns [reaches the other zones through their gateways](a-returning-gateway-lacked-shards.md), while its own pings still go nowhere. It held that silence against the process. So it gave a detour up after half a second, and at the deadline called the shards missing, and not late.
The survivors were busy enough to take that long.

Also, a gateway that couldn't reach one process was passed over for all of them, for a second. One process that was too busy for their pings so closed every detour, and healthy shards went missing.
We reproduced both on a fake clock. The run's logs don't say how many of the 31 each explains.

**Fix.** While the catalog hears a process and the gateway has no link to it, a detour is awaited until it fails. If the deadline comes first, its shards are late. A gateway that has just reached some process isn't passed over.

**Tests.** `TestABusyProcessBeyondACutIsNotMissing`, and `TestOneProcessThatNoGatewayReachesClosesNoDetourToAnother`, in which 24 of 40 searches lacked healthy shards before. A first draft looked for detours in flight, and so missed one that the deadline had just ended.

**Still open.** In [the next run](../a-thousand-machines.md#the-second-run) 55 answers lacked shards, though at most 47 each. A gateway that hears the catalog before any gateway of another zone has no detour, and rightly says that those shards are missing. So may one whose process is too busy for any gateway's ping. Each of its calls then costs that process a ping from every gateway that is tried.
