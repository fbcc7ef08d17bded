# A failing part kept a removed person, or cost other organisations

**Found by** a model tester, who attacked the fixes for failing organisations and rate limits.

**How it showed.** Two shares that each had a failing project kept a removed person on the roster, past the lease. A 500 for one GitLab group's seats emptied the groups that were invited to its projects. A 500 for one Gitea organisation's repositories still locked all users out. The fetches for a newcomer's grant used the rate limit's reserve, so a removal waited for the window's end.

**Cause.** The first two came with those fixes: a share that might hide accounts kept its old ones, which the other took for found, and a failed list of seats counted as an empty one. The others were missed: the teams of a failed owner were still read, and `fetchAgain` ran unpaced jobs.

**Fix.** A share keeps only the accounts that it has found. A failed owner's seats and teams are left out, and a grant's fetches are paced as polls are.

**Test.** `TestAShareThatRenewsItsLeaseKeepsNoAccountThatItHasNotFound`, `TestAGroupWhoseSeatsAreNotListedShutsNoOneOut` and `TestAnOrganisationWhoseRepositoriesAreNotListedCostsOnlyItsOwnReaders`. The pacing has only the tester's script.

**Cost.** One share can again delete the tokens of someone whom another's failure hides. That is a known issue, and less bad than the leak. A grant can wait for the rate limit's window.
