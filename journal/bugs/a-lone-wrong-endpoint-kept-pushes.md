# After an outage, pushes were acknowledged into another bucket

**Found by** a model that tested stores, with mock endpoints.

**How it showed.** All three hosts went down, and the first to return had an empty bucket. Pushes that were stored there got 200 once the others were back. With new shard disks, 4 of 59 were lost.

**Cause.** A lone endpoint [passes for the last host that is up](one-endpoint-serves-another-bucket.md), and the leader's check was to catch a wrong one. But that found the marker through one endpoint, and the push through another.

**Fix.** If the leader finds an upload through an endpoint that is in a dispute, or whose peers have all been silent in the last 15 minutes, it asks those too. Any denial fails the push. Then 15 such outages lost none of 362 pushes.
If only a gateway was cut off from the right hosts, the leader learns of the dispute by its own next write, within a second. A push in that second can still pass, by reading.

**Test.** `TestAnUploadCountsOnlyIfTheEndpointThatAloneAnsweredWasRight`.

**Cost.** For those 15 minutes, each such look is made at every endpoint. Otherwise nothing.
