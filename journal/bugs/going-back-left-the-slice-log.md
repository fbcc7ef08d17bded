# Going back to fed33ff0 left the slice log

**How it showed.** A model that attacked [that fix](crash-with-the-store-loses-indexed-pushes.md) killed upgraded machines, and started them on fed33ff0. The log's files stayed, with content that was then deleted.

**Cause.** That release leaves files of unknown kinds alone.

**Fix.** Their names now begin as a segment's would, so it removes them as leftovers. Waiting for `spur upgrade finish` would have left the loss unfixed until then.

**Test.** `TestTheLastReleaseTakesTheSliceLogForALeftover`.

**Cost.** None.
