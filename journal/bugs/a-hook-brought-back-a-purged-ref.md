# A hook brought back a purged ref that it didn't push

**Found by** the random histories of git, once their oracle no longer let every named commit stay.

**How it showed.** An origin purged a branch, and its clone's push withheld that. A hook in the same folder then pushed another branch, and readers had the purged one again.

**Cause.** A folder that needs no origin vouched for every withheld ref that it had.

**Fix.** A hook brings back a lost ref only if its globs select that.

**Test.** `TestAHookBringsBackNoPurgedRefThatItDoesNotPush`.

**Cost.** None.
