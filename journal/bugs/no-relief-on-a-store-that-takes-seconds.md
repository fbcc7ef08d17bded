# A leader that was cut off from a store that takes seconds kept the lead

**How it showed.** With each request to the store taking half a second or more, no follower's probe ended within its 3 seconds. So a leader that alone was cut off stayed, and pushes got 503.
[The earlier fix](no-relief-on-a-slow-store.md) had left that open, since on a slow store every leader ails, and patient probes would pass the lead round.

**Fix.** That page took it that the log must say whether a leader gets slow answers or none. It already does: a leader that has archived is well for 5 seconds, so one that gets slow answers ails only in spells.
A slow probe now counts once the leader has ailed without a break for twice as long as the probe took. A probe that is slow goes on beside the next ones, so one that hangs still holds up none.

**Tests.** `TestALeaderThatIsCutOffFromAStoreThatTakesSecondsIsRelieved`, at 2 seconds a request, and `TestTheLeadStaysPutOnAStoreThatIsSlowForAll`, at 1, 3 and 10.

**Cost.** While a leader ails on a slow store, each catalog has several probes under way, and no longer one.
