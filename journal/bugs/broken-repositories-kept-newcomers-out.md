# Eleven broken repositories kept every newcomer out

**Found by** a model that tested sign-in on a real Gitea. The rule that a grant follows a fetch had caused it.

**How it showed.** Eleven open repositories had lost their folders. No new account was admitted again, even to sound repositories.

**Cause.** A repository that can't be fetched is frozen, so that its teams can grow. Over ten passed for a failing host, and none was frozen.

**Fix.** The host counts as failing only if no repository can be fetched. Otherwise each pass freezes up to 100.

**Test.** `TestManyRepositoriesThatCannotBeFetchedKeepNoNewcomerOut`.

**Cost.** A copy of its growing teams for each broken repository, until it is in step.
