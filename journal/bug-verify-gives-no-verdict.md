# Verification gave no verdict on a large cluster

**Found by** the review of 688d9fc.

**How it showed.** It was one silent request, of 5 minutes for 52,000 repositories, and one failed read of the store ended it.

**Cause.** It had no cursor and no retry.

**Fix.** The command asks for parts of 5 s, and prints its progress. Each repository is compared with itself alone, so each part takes its own snapshot, and none holds the horizons back for long. A tree that can't be read is tried again for 10 minutes.

**Tests.** `TestPartsCoverEachRepositoryOnce` and `TestARunOutlastsAnOutageOfTheStoreButNotItsLoss`.

**Cost.** None. It is no faster: about 190 repositories a second, at 40 ms a read.
