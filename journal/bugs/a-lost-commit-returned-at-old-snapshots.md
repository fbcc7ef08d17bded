# A lost commit returned at old snapshots once it was replaced

**How it showed.** A model that tested withholding kept a snapshot from before a purge. It showed nothing while the repository was withheld, and the secret again after the next push.

**Cause.** A snapshot needs a right then and now, and the push gave back the right of now.

**Fix.** A push that replaces a lost commit begins an embargo that holds at all earlier epochs too. Answers at those have the reason `withheld`.

**Cost.** Until they expire, such snapshots lack the whole repository or ref. The embargo has one new field, in format 8.

**Test.** `TestALostCommitStaysOutOfOldSnapshotsOnceItIsReplaced`.
