# Fetches that had waited for removals spent the rate limit's reserve

**How it showed.** A model that tested rate limits found it by reading.

**Cause.** A pass of permissions ran the jobs that it had held back as if a webhook had asked for them. After a restart that can be every repository.

**Fix.** They are paced as polls are, like a grant's fetches.

**Cost.** While only the reserve is left, such a commit waits for the next window.

**Test.** `TestFetchesForAPassOfPermissionsLeaveTheReserveToRemovals`, which covers a grant's fetches too.
