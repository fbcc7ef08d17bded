# Removals waited for a rate limit that was kept for them

**Found by** a model that tested syncs' rate limits and shares.

**How it showed.** A webhook's removal waited 50 minutes with 499 points left. A poll of 60 changed repositories spent the webhooks' tenth. One installation's low limit stopped every other organisation's commits and removals. A replaced token waited out the old one's limit.

**Cause.** An event's GraphQL queries left the reserve alone, and a pass's jobs weren't paced at all. Listings waited whenever all sources were on one site, though each installation has its own limit. Limits were remembered by host.

**Fix.** An event's queries may take the reserve, and no more. A pass's jobs, and listings beside another limit, fail where they would take it, and are tried again in the next pass. A wait that would outlast its deadline fails at once. A new token starts afresh.

**Test.** `TestAnEventsQueriesGetTheReserveAndNoMore`, `TestWorkThatMayNotWaitLeavesTheReserve`, `TestAnOrganisationThatFailsCostsOnlyItsOwnReaders` and `TestAReplacedTokenWaitsForNoLimitOfTheOldOne`.

**Cost.** An organisation whose limit is used up for over 27 minutes admits no one after its second pass, a minute later. It used to hold up everyone's removals instead.
