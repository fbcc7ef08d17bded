# A gateway that was cut off held each push for 15 seconds

**Found by** a model that tested overload and width.

**How it showed.** Ten seconds after its zone was cut off, a gateway failed `/readyz`, and still took 15 s to refuse a push, and 1 s for a search.

**Cause.** Each request looked for a catalog anew, for all of its time.

**Fix.** Calls to the catalogs fail at once while the log has been silent for 2 s, a read has failed since, and half of the links to catalogs are lost. Calls that are under way end at their next failure.

The first try asked that all links be lost, and changed nothing: the gateway still reaches its own zone's catalog, which can't answer.

**Test.** `TestAGatewayThatIsCutOffRefusesAtOnce`. On real processes the refusals took 10 to 20 ms.

**Cost.** A link counts as lost after three silent beats, so quick refusals began 4.0 s after the cut, and not after 2. Earlier pushes were held for up to 4.6 s. A lone catalog that is down for over 3 s gets pushes refused, which used to wait for it for 15 s.
