# Null readers kept all readers

**Found by** the review of 688d9fc.

**How it showed.** `PATCH {"readers": null}`, which is how Go writes a nil list, answered 200 and removed nobody. `"push": null` made a token that reads.

**Cause.** The decoder gave the same value for null and for a field that was left out.

**Fix.** The gateway's one decoder reads a null list as an empty one, in every request.

**Tests.** `TestRevocations`: "null readers are no readers".

**Cost.** A program that sent null to mean "as it is" must leave the field out.
