# A push token forged what a sync trusts

**Found by** a model that tested sign-in and permissions.

**How it showed.** One push had the sync copy another owner's private repository into a public one. An id in a source's text gave a repository another's readers.

**Cause.** Such a token could write a whole origin, and the sync took origins for its own word.

**Fix.** `CheckTokenOrigin` compares the origin before and after, in either spelling. The leader asks before it logs the command, so it needs no new format. Forgeries that were stored before have [a page of their own](a-stored-forgery-was-believed.md).

**Test.** `TestAPushTokenWritesNothingThatASyncTrusts`, `TestAStoredForgeryOfAnIDGetsNoFiles`, and the seeded `TestNoRequestOfAPushTokenGainsAnyoneAFile`.

**Cost.** Taking over a mirrored repository needs the admin token.
