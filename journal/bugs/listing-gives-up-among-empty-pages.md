# A listing gave up among a versioned bucket's empty pages

**How it showed.** The review of 688d9fc saw it by reading. S3 may answer with empty pages while it passes delete markers, of which the archive leaves 86,400 a day. It was run against a server that does so, and not against AWS.

**Cause.** One attempt had 14 seconds for all the requests that fill a page, and the next began again from the same name.

**Fix.** Each answer renews the attempt's time. A new leader's limit for its whole listing has since gone too (`TestANewLeaderOutlastsALongListingOfTheArchive`).

**Test.** `TestAListingOutlastsTheEmptyPagesOfAVersionedBucket`.

**Cost.** None.
