# A wrong token got 429, and not 401

**Found by** a reading of [the check of new tokens](dead-token-holds-up-new-ones.md), before its release.

**How it showed.** In a test where a flood of refused tokens had taken all the turns of an address, an expired token from there got 429. Its client would try again, and not sign in.

**Cause.** The shared check couldn't say that a token is wrong, since its log may be an old copy. So the refusal came from a second call to the catalog, which needed a turn.

**Fix.** The shared check says of each token whether it is sure. One that is surely wrong still waits for a turn, which slows a flood, and then gets 401 whether it had one or not.
Only one that the catalog is unsure of makes the second call, and can get 429 in place of its 503.

**Tests.** `TestAWrongTokenIsToldSoThoughItsAddressGetsNoTurn`, and `TestACatalogThatStartsLetsOnlyTheAdminReadUntilTheShardProcessesHaveHadTheirSay`.

**Cost.** None: a refused token costs one call less.
