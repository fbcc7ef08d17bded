# After a huge force-push, a reader's every search gave nothing

**Found by** a model that tested a shard's storage.

**How it showed.** A private repository of 2 million files was force-pushed. For up to 50 s, each search by a reader who had searched before ended with `budget` and no result.

**Cause.** A kept mask was brought up to date one file at a time, inside the search. At the deadline that work was dropped, so the next search began it again.

**Fix.** A mask is built anew if over a hundredth of its files have changed, which is about where that becomes quicker.

**Test.** `TestALookAfterAForcePushTakesNoMoreWorkThanAFirstOne`.

**Cost.** None was seen.
