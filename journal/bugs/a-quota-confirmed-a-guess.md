# A quota confirmed a guess

**How it showed.** An independent reading of [the quotas](../quotas.md), then a try on real processes with a disk of 48 MB. Once its owner was over the quota, a token that can only push
sent guesses at a private file under a new commit. Wrong ones got 413 and changed nothing, so it could go on for ever. The right one got 200. It was never released, though 5d20ddae's limit on memory has the same condition.

**Cause.** The quota judged a push by what it changed, and a right guess changes nothing. The size that it counted, and the exception for a push that removes more than it adds, depended on the stored files too.

**Fix.** The gateway tells the leader what a push counts for. For such a token that is the paths and content of all its lines, whatever is stored.

**Cost.** Near the quota, that token's full push counts whole, and may be refused though it only removes files. A push of nothing but deletions still passes. Counting the deletions that it sends would have let it add 64 KiB at a time without end, by naming absent files.

**What remains.** The room is that of real disks, which store a content once. By reading, a pusher on a nearly full and idle cluster can measure the room by refusals, and so tell whether a large file that it has just pushed was stored already.
[The limit on memory](the-room-for-files-confirmed-a-guess.md) had prices to hide that, and they went with it.

**Test.** `TestAQuotaCountsARightGuessAsItDoesAWrongOne`.
