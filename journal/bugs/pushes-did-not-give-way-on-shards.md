# Pushes that filled the shards' cores got searches refused

**How it showed.** The cluster was then held to as few as 60 searches a second. A model found it among the journal's caveats.

**Cause.** The ceiling on pushes followed only the wait for the gateway's cores.

**Fix.** It follows the shards' too, and no search is held back until pushes have given way. [On real processes](../overload-on-real-processes.md) that came too late: a flood's first second left the shards with many seconds of indexing. So beside many searches, pushes now grow step by step, and not at all while long searches wait. They can also fall further.

**Test.** `TestNoSearchIsHeldBackForPushesThatFillTheShardsCores`, `TestNoSearchIsHeldBackForPushesOnCoresThatWereNearlyFull`, `TestAFloodOfPushesGrowsStepByStepAndNotAtAllOnFullShards`.

**Cost.** While searches overload the shards, pushes fall to 25 a second for each gateway core, and beside many pushes the shedding begins about a second later. On a busy cluster an import takes a second or two to reach its speed, and a flood of weak regexes holds it to 75 pushes a second for each gateway core.
