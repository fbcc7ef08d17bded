# A team's answer didn't say that its new member was held back

**How it showed.** Found by the review of 688d9fc. During a grant's embargo, Carol joined a team that had always read the repository. The answer came at once with no `pending`, and she found nothing. The project's own load had met this, and had been taught to excuse it.

**Cause.** A team's result named no push to wait for.

**Fix.** It names those of all embargoes that run on the team's repositories, and the gateway waits for them within the same 10 seconds. A retry waits as the first attempt would have. A removal waits for none.
The load and the checker no longer excuse it.

**Test.** `TestAJoinWaitsForAGrantsEmbargoAndARemovalForNone` and `TestATeamsAnswerSaysThatANewMemberStillWaits`.

**Cost.** While shards are behind, adding a member takes up to 10 seconds.
