# A split made a repaired bundle count as needed again

**How it showed.** A model that tested recovery saw it once: `spur recover` said that the store wasn't whole.

**Cause.** A half with no checkpoint yet was taken to replay the whole log.

**Fix.** It is judged by its parent's checkpoints, from which it is cut.

**Test.** `TestASplitMakesNoRepairedBundleNeededAgain`.

**Cost.** None.
