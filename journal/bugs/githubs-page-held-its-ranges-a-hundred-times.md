# A page of GitHub's API held a file's ranges a hundred times

**Found by** a model that tested access and the clients.

**How it showed.** For a minified file with 100 copies, one request took 190 MiB where 4 were reserved. Thirty ended a gateway.

**Cause.** Each item's `text_matches` was made before the first was written. A hundred distinct minified files would have taken 32 MB even without that.

**Fix.** They are made as each item is written, and a line keeps its first 50 matches.

**Test.** `TestGitHubsAPIGivesFewOfAMinifiedLinesMatches`.

**Cost.** Later matches of a line aren't marked.
