# A gateway that returned from a cut lacked shards

**How it showed.** [On 160 machines](../where-the-time-goes.md), 20 to 280 answers lacked a few shards in the six seconds after a zone's return. Their replicas in the other zones were healthy throughout.

**Cause.** A gateway takes searches as soon as it hears a catalog. Its own zone's replicas are still behind then, and decline. Its links to the others had been closed, and each waited for a dial whose packet TCP sends again only after seconds.
The gateway heard its own zone, so it held that silence against the processes. It even kept such routes from their owners. We reproduced this on one machine, and the real run's logs are gone.

**Fix.** A call for a process that the catalog hears, and that the gateway has no link to, goes through another gateway. It does so only if no replica can answer directly. A link that calls wait for is also dialled anew every 200 ms.

| Not chosen | Why |
|---|---|
| Refuse searches until the links are back | It can't tell those from processes that have just died, and every client would have to try another gateway |
| Only dial sooner | A cut needn't end everywhere at once |
| Send the shards to another gateway as a part | Fetches have no parts, and an owner gives silent processes up |
| Take a detour for any process that ignores a ping | A full one would get each call twice. That counts only while the gateway also lacks a link to another gateway, or once the silence would make its shards missing |

Three drafts failed on links that had been idle through the cut. A gateway on the same side took calls that it couldn't deliver, so it now pings first. An answer by a detour counted as hearing the process. And the patience for a busy cluster held the detour back.

**Tests.** `TestNoShardIsMissingWhileAZonesLinksReturnOneByOne`, on a fake clock and on real processes, where 4 of 12 shards were missing before. `TestADetourIsTakenOnlyWhere…`, `TestAWantedLinkIsMadeSoonAfterACutEnds`.

**Still open.** In a wide cluster, if only idle links to processes stay cut, their shards can be missing from one second of silence until the link is doubted, after three or four.

**Cost.** A detour adds up to two round trips, and its calls aren't batched. A search waits half a second for a process that is up and that no gateway reaches. Gateways of 5d20ddae take no detours for others.
