# A revoked token read private code while the leader applied the revocation

**How it showed.** Found by the review of 688d9fc, twice. With several catalogs and a leader that was slow to apply an entry, a revocation got 200 and the token then began a search.
Worse, a token that was made while the leader was slow outlived the revocation of its user for good. No fault was needed: a large team in the same entry was enough.

**Cause.** Under its lease, the leader began searches without applying its own newest entry, since "no write in that entry has been answered yet". A later change let a follower answer
the hedge of a command, and made that false. The same stale epoch then dated the user's revocation, which spares tokens that are newer than its date.

**Fix.** The lease is gone, and every read waits for all entries that any catalog has been given. See [the decision](../order-of-writes-and-reads.md).

**Test.** `TestALeaderWhoseFoldIsStalledHidesNoAnsweredWrite` and `TestAReplicaThatHearsNothingHidesNoWriteThatAnotherAnswered` put each kind of write against each kind of read.

**Cost.** Each search asks etcd's members, and waits while an entry is applied. [Earlier runs](../begin-read.md) put that at 0.15 to 0.7 ms of CPU.

It was timed against 688d9fc with other fixes, in [the row for f1c7d51](../cost-of-the-fixes.md).
