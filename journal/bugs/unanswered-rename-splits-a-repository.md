# A rename that landed unanswered split a repository

**Found by** a tester of the clients.

**How it showed.** An organisation's repository was renamed during an outage of Spur, and the last 503 was for a rename that had landed. Sync made the old name again, and never followed the public one.

**Cause.** After any failure, sync pushed under the old name.

**Fix.** A step whose repository is gone looks for it by its source before it creates one, as after [the admin's rename](renamed-repository-left-behind.md). If there are two already, both are followed.

**Tests.** `TestARenameThatLandsUnansweredSplitsNothing`.

**Cost.** One more listing of the server in that case.
