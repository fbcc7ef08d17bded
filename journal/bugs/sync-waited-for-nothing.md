# A sync waited after a reset, and kept a refused token

**Found by** models that read the sync while testing permissions and code hosts.

**How it showed.** A reset in the middle of a pass left everyone locked out for two turns. After an App was installed anew, its listings got 401 for up to 40 minutes.

**Cause.** Every ended pass was blamed on a rival sync, which is given two turns. An App's token was renewed only by its age.

**Fix.** The sync asks whose the newest pass is, and begins another at once if nobody else has. A 401 drops the token.

**Test.** `TestAResetInMidPassIsFollowedByAnotherPassAtOnce`, `TestAnAppGetsANewTokenOnceItsLastIsRefused`.

**Cost.** One request after a pass that was ended.
