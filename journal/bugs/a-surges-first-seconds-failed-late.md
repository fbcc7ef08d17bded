# In a surge's first seconds, hundreds of searches failed late

**How it showed.** A model sent searches from 4,000 users to shards on one core, which does about 500 a second. At 700 a second through one gateway, 170 to 514 in six seconds failed after over 0.6 s. At 3,000 through twelve, 700 to 2,000 did. Those are three runs each.

**Cause.** There were four. Callers whose searches had waited looked heavier than a newcomer, so a mild overload crowded nobody out: 270 searches were in front, while the shards reported about a fifth of their wait. Heavy steps that had waited long went past the window, to cores that had no time for them. Among many gateways each got few reports, and its window opened between them. And one short reported wait let a gateway's whole line in.

**Fix.** While the shards are full, a gateway has only as many searches in front as end in 200 ms, and few behind. In a surge, one long wait is proof of that. A reported wait holds the window shut for as long as it lasted, and nothing passes the window beside a crowd.

**Test.** `TestASurgesFirstSecondsAdmitNoMoreThanFullShardsCanAnswer`, which had 527 and 3,525 late searches.

**Cost.** On full cores whose searches take over 200 ms for another reason, such as a slow network, the gateways together have only 96 in flight.
