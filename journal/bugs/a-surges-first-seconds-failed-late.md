# In a surge's first seconds, hundreds of searches failed late

**How it showed.** A model sent searches from 4,000 users to shards on one core, which does about 500 a second. At 700 a second through one gateway, 170 to 514 in six seconds failed after over 0.6 s. At 3,000 through twelve, 700 to 2,000 did. Those are three runs each.

**Cause.** There were four. Callers whose searches had waited looked heavier than a newcomer, so a mild overload crowded nobody out: 270 searches were in front, while the shards reported about a fifth of their wait. Heavy steps that had waited long went past the window, to cores that had no time for them. Among many gateways each got few reports, and its window opened between them. And one short reported wait let a gateway's whole line in.

**Fix.** While the shards are full, a gateway has only as many searches in front as end in 200 ms, and few behind. In a surge, one long wait is proof of that. A reported wait holds the window shut for as long as it lasted, and nothing passes the window beside a crowd.

**Test.** `TestASurgesFirstSecondsAdmitNoMoreThanFullShardsCanAnswer`, which had 527 and 3,525 late searches.

**Cost.** On full cores whose searches take over 200 ms for another reason, such as a slow network, the gateways together have only 96 in flight.

## What is left

| Failed after over 0.6 s, in each run of 6 s | Before | After |
|---|---|---|
| 700 a second, one gateway | 170, 514, 461 | 69, 130, 12 |
| 3,000 a second, twelve gateways | 1,242, 700, 1,989 | 51 |
| 1,000 a second, twelve gateways | 34 | 41 |

Beside a full front, a search past its allowance gets only a fifth of the core, so some still run out of time. That was [mended later](../one-overload-controller.md), by a limit that also replaced the fix above.
We built a version in which later rounds take places too, with half as many places. Its two runs had 110 and 1, beside the 130 and 12 above. That is no clear gain, and one caller's long searches would have kept others out, so we dropped it.
