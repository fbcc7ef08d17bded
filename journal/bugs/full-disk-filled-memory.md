# A full disk filled the memory

**How it showed.** Found by the review of 688d9fc. A shard process whose disk was full grew by 1.6 MB for each MB that was pushed.

**Cause.** Content is put in memory before the merge that writes it, and that merge's failure held back only one push. Each retry also added the push's pins and events again.

**Fix.** A replica fetches and stages nothing while 32 MiB wait for the disk. If 512 entries of the log then wait too, it leaves the process's stream, and later catches up on its own.
It stays for a mere backlog, since the stream is how it hears that a push which it can't read has been deleted.
Pins are a set, and a retry first writes the events that the last attempt left.

**Test.** `TestAFullDiskDoesNotFillTheMemory`, `TestAShardIsFullUntilItsDiskTakesWhatWaits` and `TestStagingThatFailsAgainAndAgainTakesNoMoreMemory`.

**Cost.** A replica whose disk stalls falls behind sooner.
