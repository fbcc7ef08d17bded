# Refusals told a push token what was stored

**How it showed.** A model that read the manual's limits measured the room to within 25 kB by refused pushes, on a disk that was 5% full. A right guess at a private file of 1 MB then took none of it, and a wrong one 2,180 kB.

**Cause.** The verdict on a push followed the disks' free space to the byte, and the disks store a content once.

**Fix.** Such a token is judged by figures that stay as they are until the true ones leave a band with secret ends. [The options](../one-account-of-room.md#what-a-push-token-may-learn) say why storing its content again wouldn't do. The point at which a disk counts as crowded, and owners' holdings begin to count, is secret in the same way.

**What remains.** A file that takes a sixth of the room leaves the band. A smaller one shifts the odds by its share of the room, in each trial for which the token really fills or frees a sixth of it.

**Cost.** A lone owner's token is stopped at 73 to 96% of the room, in place of 89%. A deletion shows in its verdicts only once it has changed the figures by a sixth.

**Test.** `TestRefusalsTellAPushTokenNothingOfWhatItsGuessTook`. The reproducer stopped unless the token could measure a new file. It now passes in that case, and still shows the bug in b65a846a.
