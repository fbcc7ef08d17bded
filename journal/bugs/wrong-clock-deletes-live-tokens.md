# One entry from a wrong clock deleted live tokens

**How it showed.** Found by the review of 688d9fc. It was found twice. The leader's clock jumped a year ahead for one entry, and a token with 30 days left was gone for good.

**Cause.** The fold dropped tokens that had expired a day before the entry's stamp.

**Fix.** It goes by a time that follows the stamps at no more than ten times the speed of the leaders' monotonic clocks. A clock must now stay wrong for a tenth of a day and the token's remaining life.
Deleting only at a second look was the other option, but a clock that is wrong for 5 minutes would have passed it.

**Test.** `TestAWrongClockDeletesNoLiveToken`.

**Cost.** After an outage, expired rows go later, for a ninth of its length. They are refused meanwhile. Log format 4.
