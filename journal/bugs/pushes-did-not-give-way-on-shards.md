# Pushes that filled the shards' cores got searches refused

**How it showed.** The cluster was then held to as few as 60 searches a second. A model found it among the journal's caveats.

**Cause.** The ceiling on pushes followed only the wait for the gateway's cores.

**Fix.** It follows the shards' too, and no search is held back until pushes have given way. [On real processes](../overload-on-real-processes.md) that came too late: a flood's first second left the shards with many seconds of indexing. So beside many searches, pushes now grow step by step, and not at all while long searches wait. They can also fall further.

**Test.** `TestPushesThatFillTheCoresGetWhatIsLeftAndCostNoSearch`, `TestAFloodOfPushesGetsNoSearchRefused`, `TestAFloodOfPushesGrowsStepByStepAndNotAtAllOnFullShards`.

**Cost.** While searches overload the shards, pushes fall to 25 a second for each gateway core, and beside many pushes the shedding begins about a second later. On a busy cluster an import takes a second or two to reach its speed, and a flood of weak regexes holds it to 75 pushes a second for each gateway core.

## A ceiling that rose while searches waited

A gateway with one core took 1,500 cheap searches a second, of over 2,500 that it can do. The catalog and etcd shared another. Beside 300 pushers with no pause, five runs of about 6 s had 727, 622, 92, 0 and 0 searches refused.
A trace showed the ceiling rising past 3,000 while a crowd of searches waited, and no gateway or shard reported a wait. The full core was probably the catalog's.

Pushes now also give way to a crowd that waits (`TestPushesGiveWayToACrowdThatWaitsThoughNoCoreIsReportedFull`). Five runs then had 408, 24, 3, 0 and 0, which is too few to show a gain. Pushes that have begun can't be called back, so a flood can still get searches refused for a second.

## The least rate

Three promises meet on a core that searches have nearly filled. Pushes go on at 25 a second, they wait before searches do, and an overloaded gateway refuses its excess quickly.
Let searches take a share s of the core, and 25 pushes a share p. If s + p is over 1, the backlog grows by the difference each second, whatever the order of the work. So some search is refused, or all run out of time. No scheduler has both the least rate and no refusal.

| Attempt | Outcome |
|---|---|
| A least rate of 8 | Built, and it passed `TestNoSearchIsHeldBackForPushesOnCoresThatWereNearlyFull`. It breaks the promised 25, and only moves the limit from s + p to s + p/3. Undone |
| Begin a second's 25 pushes in one burst | Not built. It could pass that test, whose core forgets work after 100 ms, and would save a real core nothing |

[A least rate of 9](../one-overload-controller.md) was tried too, and undone.

**The fix lets the least rate give way, but only where that helps.** A flood of pushes that is at its least rate falls to a fifth of it, while searches are overloaded by under a tenth. Beyond that no fall could spare them, so the 25 return, and a flood of searches can't stop pushes. Pushes that stay under their least rate never queue, and are never slowed so.
In `TestNoSearchIsRefusedForPushesOnCoresThatWereNearlyFull`, 801 of 14,447 searches were refused, and now none. The cost is 11 pushes a second there, where there were 26.
