# `drop_refs` deleted later refs, or none

**Found by** two models, which checked a record of requests and followed the rolling upgrade. No release had the bugs.

**How it showed.** A push with `drop_refs` that was sent again deleted a ref that had been acknowledged meanwhile. So did an abandoned `PATCH`. In the middle of an upgrade, a leader of fed33ff0 answered 200 and ignored the field, so old private refs turned public.

**Cause.** The new field was left out of three older mechanisms: repeats, the order of abandoned writes, and upgrades. Only a new leader knew to refuse it.

**Fix.** A repository notes which push dropped its refs, and a repeat of that one drops nothing. A drop is overtaken by a later push to any ref. The gateway asks for the cluster's format before it sends one.

**Tests.** `TestARepeatDropsNoRefThatCameAfterItsPush`, `TestAbandonedWritesAreOvertakenOnlyByWhatTheyCouldUndo`, `TestAnEarlierLeaderIsSentNoDropOfRefs`.

**Cost.** One more call to the leader for each write with `drop_refs`.
