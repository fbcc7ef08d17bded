# Work that wasn't charged starved other searches, and cut its own short

**How it showed.** 60 addresses kept four searches open each, of two `symbol:` regexes. 8% to 18% of light users' ordinary searches got 429 or `budget`.
On an idle cluster the same query, of 1.1 s against a share of 4, ended with `budget` each time. The review of 688d9fc found both.

**Cause.** Only one `symbol:` regex was charged, since with several, plans differ in which files they read. Only charged work ended a first round, so such a search stayed on one core, and in front, for all of its timeout.
At 96 steps in front, the gateway took every caller for heavy.

**Fix.**

- An audit first asks the lists about every `symbol:` term, uncharged. Each plan meets a file that they all admit, so its regexes are then charged.
- For the kinds of work that stay uncharged, a first round ends after 50 ms of them. The search goes on as a long step, on several cores.
- A full front puts only those behind who have a step in it.

**Tests.** `TestRefusalsAreFairInBothDirections` and `TestWhatTheCallerCannotReadChangesNothing` have several `symbol:` regexes. `TestABriefRoundEndsThoughLittleIsCharged`,
`TestASearchWithMuchUnchargedWorkGoesOnBehindOthersInFewRounds` and `TestAFullFrontPutsOnlyThoseWhoFillItBehind`. In the flood above, none of 2,698 ordinary searches now failed.

**Cost.** A search with over 50 ms of uncharged work in a process takes a second round, and repeats its lookups.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
