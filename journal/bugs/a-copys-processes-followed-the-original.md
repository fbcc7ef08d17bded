# The processes of a copied cluster followed the original's leader

**Found by** CI, when `TestTwoCopiesThatStartTogetherDeleteNothing` failed once.

**How it showed.** Two copies of one `spur up` folder ran on one machine. The second had to take new ports. Its shards met entries of another history, set their replicas aside, and never served.

**Cause,** by the logs and by reading. Until a catalog takes office, its log names the last leader's address. A client whose catalog refused it went there, and found the other copy, which has the same secret.

**Fix.** A client follows an unlisted address only if the catalog there leads under the very name in the log.

**Test.** `TestAClientFollowsNoCopyOfItsClusterThatHasTheLastLeadersAddress`. With the fix taken out, it fails, and the copy's gateway in `TestACopyWithAStoreOfItsOwnKeepsApartFromTheOriginal` sent its push to the original.
CI's test passed 6 of 6 runs without the fix, so why its replicas had found no checkpoint is still untraced. A review found [the same mistake in the catalog](the-original-learnt-of-a-copys-catalog.md).

**Cost.** One more call when a client looks for an unlisted leader.
