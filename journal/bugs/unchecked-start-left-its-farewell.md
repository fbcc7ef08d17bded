# An unchecked start left its farewell standing

**How it showed.** Found by reading, and then on real processes. A member stopped cleanly, and was started with `--unchecked` while the keeper of its farewell was paused.
It acknowledged 50 writes with the third member. Both crashed, and its disk was put back as it had stopped. The keeper attested that disk, and the two lost all 50.

**Cause.** A farewell counts once because every start asks a keeper. An unchecked start is the one that needs no answer, and the keeper then held the farewell for as long as it ran.

**Fix.** After an unchecked start, the member asks each other one until it has answered.

**Test.** `TestAnUncheckedStartEndsItsFarewellOnceTheKeeperAnswers`.

**What is left.** A keeper that is out of reach for the whole run sees just what it would if both others had been down. Nothing that it knows tells the two apart, and a note on the disk is rolled back with the disk.
That is a [known issue](../../docs/known-issues.md).

So is a race that was only read. An election counts on a waiting member to go on waiting. If that member never reached its keeper, its farewell still stands, and a restart before the election has ended lets it resume.
It could then make a quorum with a rolled-back member. The member that elects could first have the keepers forget the waiting ones' farewells, and then ask again.
