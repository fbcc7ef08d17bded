# A bundle that could be read again kept deleted content

**How it showed.** A model that tested the manual's caveats found it. A bundle was given up, its repository was deleted, and the store then gave the bundle again. It stayed for as long as any other repository was damaged.

**Cause.** Such bundles were released only all together, once nothing was damaged. [An earlier rule](one-damaged-repository-keeps-deleted-content.md) had guessed who might need one, and lost content.

**Fix.** The leading catalog reads the bundle whole, and every damaged repository's tree to its end. It copies the blobs that they share to a new bundle, reads that back, and logs `ReplaceKept`. The old one is collected once the horizons pass.
A repository that named the bundle's content may not be known as damaged yet. So the fold refuses the command until the log floor has passed a moment at which all damage was old, and if anything was lost since.

A bundle or a segment that can't be read whole still stays. Nothing else says what it holds, so one with only a deleted secret and one with a last copy look the same, and any rule that releases the first loses the second.
Listing each bundle's blobs in the log would tell them apart only until they share a bundle.

**Test.** `TestADeletedRepositorysUnreadBundleLeavesThoughAnotherStaysDamaged`, `TestDeletedContentLeavesABundleThatHasADamagedRepositorysLastCopy` and `TestAKeptBundleIsReplacedOnlyOnceAllDamageIsKnown`.

**Cost.** A new command in format 6. While a repository is damaged, the leader keeps trying those bundles, for at most a twentieth of its time.
