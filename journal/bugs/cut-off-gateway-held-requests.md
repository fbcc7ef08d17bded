# A gateway that was cut off held each push for 15 seconds

**Found by** a model that tested overload and width.

**How it showed.** Ten seconds after its zone was cut off, a gateway failed `/readyz`, and still took 15 s to refuse a push, and 1 s for a search.

**Cause.** Each request looked for a catalog anew, for all of its time.

**Fix.** Calls to the catalogs fail at once while the log has been silent for 2 s, a read has failed since, and half of the links to catalogs are lost. Calls that are under way end at their next failure.

The first try asked that all links be lost, and changed nothing: the gateway still reaches its own zone's catalog, which can't answer.

**Test.** `TestAGatewayThatIsCutOffRefusesAtOnce`. On real processes the refusals took 10 to 20 ms.

**Cost.** A link counts as lost after three silent beats, so quick refusals began 4.0 s after the cut, and not after 2. Earlier pushes were held for up to 4.6 s. A lone catalog that is down for over 3 s gets pushes refused, which used to wait for it for 15 s.

## Within two seconds

Counting a link's beats was too slow, and a call that was under way ended only at its next failure. A push that waited for the store didn't end at all.

Once the log has been silent for half a second, the gateway now pings each catalog and tries a read. It is cut off if the read, and the pings of two catalogs and at least half, go unanswered for a second. One catalog alone still gets 3 s. All calls and pushes that are under way then end with 503.
At first some of those pushes got 429, from the wait that they were in, which would have kept their clients at this gateway.

A cut doesn't end everywhere at once. So the gateway goes on refusing until its own calls reach the leader or most catalogs, or for 10 s. It used to take requests as soon as its zone's catalog was back, and that is our guess at the 11 s that pushes took at a zone's return.

These are single runs on real processes in three zones, with a search and a push every 100 ms, and a cut of 10 s.

| At the gateway that is cut off | Before | After |
|---|---|---|
| The last slow refusal ends, s after the cut | 5.7 | 1.7 |
| The longest wait of a request from 2 s on | 3.6 s | 10 ms |
| The longest wait of any push | 4.2 s | 1.7 s |
| The last refusal, s after the cut's end | None | 0.3 |

In the other zones the slowest push took 0.04 s, or 1.6 if the leader was lost.

**Tests.** `TestAGatewayThatIsCutOffRefusesAtOnce`, `TestWritesOutlastTroublesThatAreNoCut`, `TestALoneCatalogHasTimeToRestart`, `TestAGatewayThatReturnsRefusesUntilItsOwnLinksAreBack` and `TestAPushThatACutEndsIsSentToAnotherGateway`.

**Cost.** While the log is silent, a gateway makes five reads a second, and five pings of each catalog. A push that is being uploaded must be sent again if all catalogs are gone for 1.7 s, unless there is only one.
