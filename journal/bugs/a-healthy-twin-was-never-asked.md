# A healthy twin was never asked

**How it showed.** In two ways, both found by the review of 688d9fc. With one replica paused and a second restoring, the third wasn't asked, and the shard was missing.
And beside a replica that answered pings and no search, an export failed as "overloaded".

**Cause.** A hedge that came back without its shards wasn't followed up while the first call was in flight. And the stuck replica stayed the first choice, until its twin's budget of hedges ran out.

**Fix.** Whenever a call leaves shards unanswered, the next replica is asked. A call that is well past its work, at a process that has answered no request meanwhile, is hedged whatever
the budget, and that process is then asked last for a second. An overloaded process does answer other requests, so this adds nothing to an overload.

**Test.** `TestFailover`, "a hedge lacks the shards, and a third has them", and `TestAStuckPeersTwinIsAskedWhateverTheBudget`.

**Cost.** None seen. A replica on which only some reads hang still gets only the budget's hedges, and a search that it holds up says `budget`.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
