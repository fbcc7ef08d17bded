# A recovery took a spare copy of a claim for a rival's

**How it showed.** On a busy machine, `TestABucketsBackupIsRestoredOntoNewMachines` failed once. The third of three recoveries in turn said that another had begun to decide.

**Cause.** A run claims its generation by storing a marker, and gave way to any marker whose name it hadn't seen. But a slow write to S3 is hedged under another name, so a run could meet a copy of its own claim, or a late copy of the last run's.
A store that leaves such copies reproduces the refusal in both ways. The failed run's objects weren't kept, so we don't know which it was.

**Fix.** The attempts of one write now share all of their name but its last three letters, so a run knows its own. And only a claim past the markers that the run had seen is a rival's, which replaces the list of names. A first draft also passed over claims behind the run's own disks, which a second reader noticed.
Passing over all claims of the run's own epoch would have let two runs go on that began in one millisecond. A run's id in the marker's bytes would have looked like damage to 5d20ddae.

**Tests.** `TestASpareCopyOfAClaimIsNoRival`, and `TestNoTwoAttemptsOfAPutShareAName`.

**Cost.** The writes of one epoch are told apart by 65 random bits, in place of 80.
