# A sync that had lost its right stopped the others after each `--repo`

**Found by** a model that read [the sharing of doubts](a-refused-fork-was-forgotten.md).

**How it showed.** In a test, one of two syncs lost its right on the host, got 404, and so stopped the other. The user named the repository, and the weak sync's next pass stopped it again.

**Cause.** A record that had shared one doubt shared the next too, though it was no longer in step.

**Fix.** It forgets that it has shared a doubt, once the user has overruled that. So its next is [weak](a-new-syncs-doubt-was-lost.md).

**Test.** `TestASyncThatWasOverruledStopsNoOtherAgain`.

**Cost.** None.

**What remains.** The first stop. A lost right and a deletion get the same 404, and the other sync may have missed the absence in which a fork came. Only a host's id from before the doubt could tell them apart, and we didn't build that. Stopping neither leaks nor deletes, so `TestASyncThatLosesItsRightStopsNoOther` is marked.
