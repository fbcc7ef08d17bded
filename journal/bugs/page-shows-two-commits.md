# One view of the page showed two commits

**How it showed.** Found by the review of 688d9fc. **Show more places** listed a newer commit's places under a file that this commit had deleted.

**Cause.** It searched again at the newest snapshot, and took the first place to be the card's own.

**Fix.** It names the snapshot of the view, and checks the first place. If the snapshot has expired, it says so. More lines may come from a newer snapshot, but only of the same content.

**Test.** `TestPage`: more places are of the same commit.

**Cost.** After about 5 minutes, more places need a new search.
