# A clock that stays wrong for hours deletes live tokens

**How it showed.** The author of [the first fix](bug-wrong-clock-deletes-live-tokens.md) saw it by reading. After 6 hours under a leader whose clock is a year ahead, a token with 6 hours left is gone for good.

**Cause.** The time by which the fold drops tokens follows the stamps at up to ten times the real speed, to make up for outages.

**Fix.** None: **this is still open.** At the real speed, every outage would keep expired rows longer by its length, for good. That is a change of the fold, and was not tried. While such a leader leads, it refuses those tokens anyway.

**Test.** `TestAClockThatIsWrongForHoursDeletesNoLiveToken` is marked as a known bug.

**Cost.** None.
