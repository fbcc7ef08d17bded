# Pushes that filled the shards' cores got searches refused

**How it showed.** The cluster was then held to as few as 60 searches a second. A model found it among the journal's caveats.

**Cause.** The ceiling on pushes followed only the wait for the gateway's cores.

**Fix.** It follows the shards' too, and no search is held back until pushes have given way. **Still open:** the least rate of pushes, and the work of refusing the rest, can tip a gateway whose cores were nearly full.

**Test.** `TestNoSearchIsHeldBackForPushesThatFillTheShardsCores`. `TestNoSearchIsHeldBackForPushesOnCoresThatWereNearlyFull` is marked.

**Cost.** While searches overload the shards, pushes fall to 25 a second for each gateway core, and beside many pushes the shedding begins about a second later.
