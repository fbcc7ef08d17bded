# Two endpoints that served another bucket vouched for each other

**Found by** CI, when `TestHalfOfManyEndpointsThatTurnToAnotherBucketTakeNoWrite` failed once under the race detector on a busy machine.

**How it showed.** A write was answered, and wasn't in the bucket.

**Cause.** After one endpoint had confirmed a write, the rest got 250 ms. If that one was wrong too, and the right ones were slow, nobody denied it. They then counted as silent, and weren't asked about the next.

**Fix.** The short wait begins only once over half of the endpoints have the object. Silent ones are left out only if the rest can make such a majority, or after 5 seconds.
Wrong endpoints that are the majority still pass while all right ones are slow. Waiting for all would let one paused host hold up every write.

**Test.** `TestWrongEndpointsDoNotVouchForEachOtherWhileTheRightOnesAreSlow` forces that order, and failed 3 of 3 runs with the fix taken out.

**Cost.** When half of the endpoints fall silent at once, writes wait for up to 5 seconds, as they did with one of two.
