# Late answers let hedges to a slow store past their budget

**How it showed.** `TestAStoreThatIsSlowEverywhereGetsFewHedges` counted 259 requests for 200 reads, where it allows 249. It ran under the race detector, at low priority on a busy machine.

**Cause.** A hedge needs no budget if its first host has answered nobody while the second has. Any answer counted, however late. When reads begin at different times, the late answers to earlier ones make a slow host look well. The test usually begins all of its reads at once, which hides that.
It was reproduced later, with hosts of unequal slowness and most reads 0.9 s late: 289 to 308 requests before the fix, and 243 after it. Late reads alone didn't show it.

**Fix.** The second host's last answer must have been in time.

**Test.** `TestOnlyAHostThatAnswersInTimeTakesHedgesPastTheBudget`. The first test is unchanged.

**Cost.** If one host falls silent while the others are slow, the calls in flight to it are hedged only as the budget allows.
