# Deleted objects made the archive's listing time out

**Found by** the review of 688d9fc.

**How it showed.** On Garage, listing the archive took 0.1 s more for each 100,000 deleted objects, and always failed at 1.2 million. Pushes, the archive and backups then failed.

**Cause.** Garage keeps a marker of each deleted object for a day. To fill a page it reads on through markers, past the prefix too, until it has found that many live objects.

**Fix.** The bucket holds posts: empty objects that listings hide, and that only fill pages. A fence of 120 stands behind the archive, whose pages have 100 names. One deleted object in 4,096 leaves a post in its place,
and a listing that the store fails to give asks for smaller pages, down to one name. So a page reads a bounded number of markers, however many there are.

A longer timeout only moves the count that fails. A bucket of its own for the archive would need a migration and a new setting, and would leave the archive's own markers and the listing for strays as they were.

**Tests.** The tests in `objstore/posts_test.go`, on a server that lists as Garage does. `BenchmarkListingAfterDeletes` put and deleted 1.2 million objects on a real Garage of three hosts, with its files in memory and a
timeout of 500 ms, at 1259441. The archive was then listed in 46 ms, and the whole bucket in 12 s. On that bucket `spur up` started three times in 1 to 2 s and took a push each time. Three backups, a recovery and a restore worked.

**Cost.** One PUT for 4,096 deletes, and one GET for 1,024. Markers that an earlier release left have no posts among them, so the listing for strays, which is not urgent, may fail until Garage drops them a day later.
