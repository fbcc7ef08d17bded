# The room for files confirmed a guess

**How it showed.** By reading [the limit on files](../room-for-files.md). It wasn't tried on a cluster. A push's price is known to the byte, so a pusher near the limit can measure a process's room by which pushes are refused.
A file whose content is stored already takes about 80 bytes less of it.

**Cause.** The limit was blurred by a secret amount, but that lasted a minute. It cancelled in the difference of two measurements, one on each side of a push.

| Option | Against it |
|---|---|
| Count every location as new content | It tells nothing. But a full shard's 6 million locations would count for over 1.8 GB of its 1.6 |
| Credit only content that public repositories share | It misses content that no location holds any more, which takes memory until a sweep |
| Derive the blur from the bytes used | Two equal readings would show that a guess took as much room as a random file |
| **Draw it anew for each report, as a sum of four** | Within 2% of the limit, a refused push may pass when it is sent again |

**What is left.** Memory that saves on copies must depend on them, so the blur can be averaged away. By calculation, on a full replica its standard deviation is 4.6 MB. One small file takes some billions of reports, each measured exactly.
A pusher who has filled the cluster, and so fired its alert, could still tell in hours whether most of some thousands of files, or a huge one, are stored. They must have that content already.

**Test.** `TestReportsAroundAPushDoNotTellWhetherItsContentWasStored`.
