# A reset left the copied rights

**Found by** a model that tested sign-in and permissions.

**How it showed.** A new provider's user read what the old holder of their number did.

**Cause.** The reset emptied only the roster.

**Fix.** The gateway also empties the copied teams and removes the copied readers, by ordinary writes. One entry couldn't hold them all.

**Test.** `TestAResetLeavesNoCopiedRight`.

**Cost.** A reset lists every repository, and one that fails must be run again.
