# `--public` opened a listed fork of a repository that the admin had closed

**How it showed.** A model that tested syncs and clones made a public mirror private in Spur, and forked it on the host. Strangers found its code again.

**Cause.** Commits were compared with the private repositories' only where no host had listed an id.

**Fix.** They are compared for a listed fork too.

**Cost.** One more question of ancestry before a fork is first opened.

**Tests.** `TestPublicOpensNoListedForkOfWhatTheAdminHasClosed`.
