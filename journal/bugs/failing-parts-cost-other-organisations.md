# A failing part kept a removed person, or cost other organisations

**Found by** a model tester, who attacked the fixes for failing organisations and rate limits.

**How it showed.** Two shares that each had a failing project kept a removed person on the roster, past the lease. A 500 for one GitLab group's seats emptied the groups that were invited to its projects. A 500 for one Gitea organisation's repositories still locked all users out. The fetches for a newcomer's grant used the rate limit's reserve, so a removal waited for the window's end.

**Cause.** A share that might hide accounts kept its old ones, which the other took for found, and those fixes had widened that from organisations to all parts. They had also made a failed list of seats count as an empty one. The others were missed: the teams of a failed owner were still read, and `fetchAgain` ran unpaced jobs.

**Fix.** A share notes as absent the accounts that it keeps without having found them. Other shares spare their tokens, but give them no place on the roster. Our first try dropped those accounts, and an older test showed that this cost people their tokens. A failed owner's seats and teams are left out, and a grant's fetches are paced as polls are.

**Test.** `TestSomeoneWhomASharesFailureHidesKeepsTheirTokensButNoPlace`, `TestAGroupWhoseSeatsAreNotListedShutsNoOneOut` and `TestAnOrganisationWhoseRepositoriesAreNotListedCostsOnlyItsOwnReaders`. The pacing has only the tester's script.

**Cost.** A share reads one more team of each other share. A grant can wait for the rate limit's window.
