# A push token forged what a sync trusts

**Found by** a model that tested sign-in and permissions.

**How it showed.** One push had the sync copy another owner's private repository into a public one. An id in a source's text gave a repository another's readers.

**Cause.** Such a token could write a whole origin, and the sync took origins for its own word.

**Fix.** `CheckTokenOrigin` compares the origin before and after, in either spelling. The leader asks before it logs the command, so it needs no new format. A sync fills a second copy only if their histories meet. Asking that of every repository under another name stranded one in the random histories. So an only copy is asked if others read it, unless its origin has the host's time of creation too.

A forgery from an earlier release is still believed if its author knew that time, or one of the victim's commits. It is then stored just as a repository that the admin had named, and whose sync has lost its records. Refusing those would stop every such sync that keeps no `--data`.

**Test.** `TestAPushTokenWritesNothingThatASyncTrusts`, `TestAStoredForgeryOfAnIDGetsNoFiles`, and the seeded `TestNoRequestOfAPushTokenGainsAnyoneAFile`.

**Cost.** Taking over a mirrored repository needs the admin token.
