# A revoked token failed the pushes of valid ones

**Found by** a tester of the clients.

**How it showed.** With every shard process paused and the catalog restarted, one client kept trying a revoked token. All 20 valid push tokens that the gateway hadn't seen yet then got 503. This was a fault of an unreleased fix.

**Cause.** A gateway checks new tokens in batches, one call at a time. Until a shard process had confirmed its log, the catalog failed a whole batch that held an unknown token, and the call was repeated for 15 s. Two fixes had been made side by side for the same thing: the gateway also has `Begin` give each refusal, which is 503 then.

**Fix.** An unknown token no longer fails its batch. The answer [says of each token whether it is sure](a-wrong-token-got-429.md).

**Tests.** `TestACatalogThatStartsLetsOnlyTheAdminRead…` asks for an unknown and a valid token in one batch, and requires that the unknown one's reads still get 503. It required the batch to fail before.

**Cost.** None.
