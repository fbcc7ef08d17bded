# A split waited in silence for `spur upgrade finish`

**How it showed.** A model that tested the operator's promises began a split before the upgrade was finished. It stood at 50%, and the status gave no reason.

**Cause.** Replicas skip their checkpoints until then. Only a checkpoint that failed counted as an obstacle.

**Fix.** The split's `waits_for` is then `upgrade`.

**Test.** `TestASplitSaysThatItWaitsForAnUpgrade`.

**Cost.** A new value in the API.
