# A good object with no length was called damaged

**Found by** the review of 688d9fc.

**How it showed.** Behind a proxy that sends answers in chunks, a whole object "had -1 bytes". That counts as damage, and no other endpoint was asked.

**Cause.** The S3 client gives -1 for an unknown size, which was then compared with the range.

**Fix.** Such a body is read up to the largest object's size, and taken if its range or its checksum shows it whole. Otherwise it is an ordinary failure, since a body that was cut off looks the same as a short object.

**Tests.** The tests in `objstore/unsized_test.go`.

**Cost.** Behind such a proxy, real damage shows as an outage of that object.
