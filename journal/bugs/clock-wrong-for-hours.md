# A clock that stays wrong for hours deletes live tokens

**How it showed.** The author of [the first fix](wrong-clock-deletes-live-tokens.md) saw it by reading. After 6 hours under a leader whose clock is a year ahead, a token with 6 hours left is gone for good.

**Cause.** The time by which the fold drops tokens follows the stamps at up to ten times the real speed, to make up for outages.

**Fix.** That time now runs at the real speed, by the leaders' monotonic clocks. Outages put it behind for good, so a token is no longer filed under its expiry: the gateway says how long it lives, and it is filed under
the log's time plus that. No wall clock enters into it. Taking the life from the expiry and the entry's stamp would have failed for a token that is made while the clock is wrong. While such a leader leads, it still refuses those tokens.

**Test.** `TestAClockThatIsWrongForDaysDeletesNoLiveToken`, whose first case was the marked one, and `TestAnOutageDelaysNoLaterTokensDeletion`.

**Cost.** About 12 bytes in a token's row. A row outlasts its token by a day and the outages in its life, and is refused meanwhile. Log format 4. It is not on the path of a search or a push.
