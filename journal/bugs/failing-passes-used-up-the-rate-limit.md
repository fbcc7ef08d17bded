# Passes that kept failing used up the host's rate limit

**Found by** a model that tested syncs' rate limits and shares.

**How it showed.** One project couldn't be fetched, or was excluded, and its group grew. Passes then ran every minute, and after three no mirror got a commit for the rest of the hour. A sync that was overtaken once made no pass for 20 minutes.

**Cause.** Only a pass with no error at all rested as its cost demands, and passes could take the listings' part of the limit. An overtaken sync slept for two turns.

**Fix.** A pass that renews the lease rests, and so does the second failure running, for at most half of what is left of the lease. Passes leave the listings their fifth. An overtaken sync waits only until its rival has renewed the lease.

**Test.** `TestAPassThatGoesOnFailingRestsAsAGoodOneDoes`, `TestThePassesOfALeaseLeaveTheListingsTheirPart` and `TestAnOvertakenSyncWaitsOnlyForItsRivalsPass`.

**Cost.** Passes get 70% of a limit, where they could take 90%.
