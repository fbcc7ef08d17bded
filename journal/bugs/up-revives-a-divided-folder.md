# `spur up` took a divided folder whole again

**Found by** a tester of the fixes to pushing.

**How it showed.** A public plain folder got a clone and was divided. `spur up` then pushed it whole, with its `.env` and a private subfolder, if the machine had a new name, the clones were links, the cluster had been restored, or the last clone left while it ran.

**Cause.** [An earlier fix](folder-divided-in-another-way.md) took "the server has nothing from under it" for "it was never divided". And the division of a folder that the server had wasn't remembered.

**Fix.** That inference is gone. A folder with repositories stays whole only if this follower has pushed it whole, or its commit ends in `+beside`. One that it has divided stays so while it runs. Always dividing would bring back [the frozen folder](plain-folder-freezes.md).

That left [a folder whose last clone has gone](divided-folder-is-pushed-whole-again.md) by the time of a `spur push` or a new `spur up`. The division is now kept on the server.

**Tests.** `TestAFollowerTakesNoFolderWholeThatAlreadyHoldsARepository`.

**Cost.** A folder whose first clone appears while `spur up` is stopped is divided, with a warning. One that stays whole gets the loose files that are added later, which 688d9fc left out; the upgrade steps say so.
