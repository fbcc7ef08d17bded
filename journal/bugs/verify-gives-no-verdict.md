# Verification gave no verdict on a large cluster

**Found by** the review of 688d9fc.

**How it showed.** It was one silent request, of 5 minutes for 52,000 repositories, and one failed read of the store ended it.

**Cause.** It had no cursor and no retry.

**Fix.** The command asks for parts of 5 s, and prints its progress. The cursor names the first part's snapshot, and each part pins it anew. A tree that can't be read is tried again for 10 minutes.

At first each part took its own snapshot, so that none held the horizons back for long. That narrowed the promise of one snapshot for all, and the report named one that most repositories weren't compared at. A check of the promises found it.

**Tests.** `TestPartsCoverEachRepositoryOnceAtOneSnapshot` and `TestARunOutlastsAnOutageOfTheStoreButNotItsLoss`.

**Cost.** As in 688d9fc, nothing newer than its snapshot is deleted while it runs. It is no faster: about 190 repositories a second, at 40 ms a read.
