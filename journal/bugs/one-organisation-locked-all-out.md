# One organisation that suspended the App locked all users out

**Found by** a model that tested syncs' rate limits and shares.

**How it showed.** Every pass failed whole, and when the lease ended the other organisations' users got 503. A 500 for one organisation's teams did the same at Gitea.

**Cause.** An organisation failed alone only with a 404, or with too few rights.

**Fix.** Any refusal about one of several organisations is that one's failure, unless it concerns the token. All that was read of it is dropped.

**Test.** `TestAnOrganisationThatFailsCostsOnlyItsOwnReaders` and `TestAnOrganisationThatIsRefusedCostsOnlyItsOwnReaders`. The same change for GitLab has no test of its own.

**Cost.** An organisation that answers 5xx in two passes running admits no one until it is read again. Its readers used to keep their rights to the lease's end.
