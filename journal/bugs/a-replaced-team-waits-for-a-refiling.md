# Members of a replaced team wait for a postponed refiling

**Found by** a model that recorded clients' requests.

**How it shows.** A repository passed from one team to another with the same members, its refiling was postponed, and the old team was emptied. A member who could always read it found nothing for 361 s. `lag` listed the repository, and `partial` was false.

**Cause.** A repository is withheld from whoever can't read its filed Word, by their teams at the snapshot and not at the change.

**It is open.** It was found just before the release, and no fix was tried. Shards go by the filed list, so such a caller would have to borrow that list for one repository. Or a team's loss of members could end the postponement, which would pass the limit on tables.

**Test.** `TestAReaderWhoseTeamIsReplacedDoesNotWaitForAPostponedRefiling`, which is marked as expected to fail.
