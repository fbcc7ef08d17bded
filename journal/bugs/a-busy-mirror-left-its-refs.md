# A busy mirror never updated its refs

**Found by** a model that tested mirroring.

**How it showed.** While `main` moved faster than the host answered, every pass succeeded, and a deleted branch stayed searchable.

**Cause.** A fetch that brought a later commit than the listing skipped the refs. After eight such steps, that counted as success.

**Fix.** The clone goes back to the listed commit, for the default branch and each ref, by its id if need be. A step that leaves work undone ends with `errOutrun`, which is tried again and then fails. A remembered refusal of an indexed ref had also passed for success from the second pass on.

**Tests.** `TestABusyMirrorFollowsItsRefs`, `TestABusyBranchIsIndexedAsItWasListed` and `TestARefThatKeepsAnOlderCommitFailsEveryPass`.

**Cost.** One more fetch for a ref that moves at that moment.
