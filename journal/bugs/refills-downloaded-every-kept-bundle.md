# Refills that failed downloaded every kept bundle at each try

**Found by** reading [the fix that offers every kept bundle to every refill](a-fork-never-healed-after-an-outage-of-bundles.md), before its release.

**How it showed.** A repository whose content is gone for good is tried for ever, in the end every 10 minutes by each gateway. Each try downloaded every kept bundle that the store gave, and asked for each that it didn't.
So the store's work was the damaged repositories times the kept bundles. No answer was wrong.

**Fix.** A gateway remembers which blobs each kept bundle has. A whole one is downloaded once, and again only for a refill that can succeed, unless that has just read it. One that is damaged or can't be read is tried once in each pass over the repositories.

**Test.** `TestRefillsThatFailDoNotDownloadTheKeptBundlesAgain`.

**Cost.** Up to 64 MB of a gateway's memory. Beyond 3 million kept blobs, bundles are downloaded again as before.
