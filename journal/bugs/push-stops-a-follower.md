# A push just after a clone stopped `spur up` from following the folder

**Found by** a tester of the clients. It came with [the mark of a divided folder](divided-folder-is-pushed-whole-again.md).

**How it showed.** After `git clone X site/theme && spur push site`, a running `spur up` was refused for good. Searches gave the old text, with no lag.

**Cause.** The push can't know of the follower. If it came before the next look, it marked the repository as divided, and the follower obeyed that.

**Fix.** A follower that has pushed the folder in one piece replaces the mark. So the outcome no longer depends on which of the two is first. One that starts later obeys the mark, as before. The push's hint says what a follower will do.

**That leaked at first.** The follower knew its folders by their paths. A tester of the fixes to pushing pointed a followed link at a divided folder, whose `.env` became public. It now knows them with their links resolved.

**Tests.** `TestAPushThatFindsANewCloneFirstStopsNoFollower`, `TestALinkThatIsPointedAtADividedFolderEndsNoDivision`.

**Cost.** That push still exits with 2, and gives the plain subfolders private repositories of their own.
