# A gateway's clock ended exports and new tokens

**Found by** [an independent check](../checking-watches-twins-and-shares.md), with a build whose clock could jump. An export got 410 at a gateway that was an hour ahead of its first, and one that was 400 days behind made tokens that were dead at once.

**Cause.** One process wrote its wall clock into something that another judged by its own. Sessions, the marks of used codes and a browser's feeds were of the same kind.

**Fix.** An export's age is the log's, which each `Begin` now gives. A token ends once the log has aged by its life, which used to decide only when its row was deleted. So a clock that is ahead no longer gives it a further day.

The log doesn't age in an outage, so a token still has a date. The leader makes that the later of the gateway's and its own, but no later than the end of a JWT that gave it. A feed's end is put off alike.

| Option for a token's date | Why not |
|---|---|
| None, so that only the log's age decides | A token of an hour would work again after a laptop had been off for a month |
| The leader's alone | A leader that is behind would make the dead tokens |
| No earlier than the log's time | A cluster that began under a clock that was ahead would misdate every token for good |

**Tests.** `TestAnExportAgesByTheLogAndNotByAGatewaysClock`, `TestATokenHasItsLifeWhateverItsGatewaysClockSaid` and `TestAFeedHasItsLifeThoughItsGatewaysClockWasBehind`. No real process ran with a wrong clock.

**Cost.** 8 bytes in a `Begin`. Exports go by the log only once the upgrade is finished.

**What stays.** [A live token gets 401 if both clocks are ahead](clock-ahead-refused-live-tokens.md), since that looks just like the month's outage. Only the first option would end it.
JWTs, and the codes that pass during a sign-in, are judged by a gateway's clock with no call to a catalog.
