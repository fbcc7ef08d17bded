# A catalog whose clock was ahead refused live tokens

This is mended in part.

**Found by** a model that compared [the journal](clock-wrong-for-hours.md) with the promise that a valid token never gets 401.

**Cause.** One clock decided that a token had expired. A 401 also signs a browser out.

**Fix.** A gateway sends its own time with a token. If by that the token has over 10 minutes left, the catalog answers 503, and the gateway asks another. No catalog honours a token that has expired by its own clock.

At first that time made a search which had begun ahead look like another request, so it asked the catalog twice (`TestTheGatewaysClockMakesNoSearchBeginAgain`).

That missed two ways, which a later reading found. A gateway asks in another call whose a new token is, and the log judges a write by its leader's stamp. Both refusals are now put to the usual check, and give 401 only if that does.

**Tests.** `TestATokenGets401OnlyIfTheGatewaysClockAgreesThatItHasExpired` and `TestALeaderWhoseClockIsAheadGetsNoLiveTokenA401`. No real process ran with a wrong clock.

**Cost.** 8 bytes in a request, and one more call for an expired token, which in a flood may get 429. A gateway whose clock is far behind gives 503 for an expired token.

**What stays open.** If both clocks are ahead, as on one machine, a day's error and a day's sleep look the same: monotonic clocks stop in a sleep or an outage. To go by the log's age would honour an expired token after each, or give it 503 for as long as the outage had lasted.
Watching for a step of the clock tells no more: when a paused virtual machine goes on, the step is the correction.
So the same inputs come from a live token and from an expired one, which is promised 401. `TestALiveTokenGetsNo401ThoughBothClocksAreAhead` is marked.
