# How the catalog knows that its database is whole

## The problem

Pebble checks every block, but treats a bad last record of its manifest as a torn write. It then forgets a table, replays its newer
write-ahead log on top, and opens. The newest position is right, and a run of entries from the middle is gone. If a revocation was among them,
it is undone, and the next checkpoint makes that permanent.

## Options

These were weighed on paper; only the last was built.

| Option | Against it |
|---|---|
| A sum of the hashes of all rows, checked on opening | Reads the old value on every write, and every row at each start |
| Check that the stored updates run without a gap | They are deleted behind the log floor, and an idle cluster's floor passes a hole long before the next flush |
| A counter kept by Pebble's merge operator | The operator's name is stored in the database, so released ones wouldn't open |
| **A trail**: each entry writes a row for its epoch, and deletes the last entry's | One write and one delete for each entry |

Any check that reads and rewrites a value hides a hole, because the later entry carries the lost information forward. The trail works because both its
writes are blind: a deletion that was lost stays lost. It is checked in two seeks. Databases of format 1 have no trail, and get the second check, once.

It doesn't cover the loss of a table from the middle of a valid manifest, or a wrong block with a right checksum. Pebble refuses the first, and we accept the second.

## Evidence

A test damages one file of a database 300 times (flip, zero, cut, remove, or bring back from an older copy). Each time, the database is either
refused as damaged or equal, row for row, to the true one at its epoch. The test also requires that some of those are caught by the trail alone.

The first test on real processes passed on the old code. Too little had been written before each kill to leave Pebble's buffer, so there was no
table to lose, and the log replayed everything. A hole needs something on both sides.

## Not all errors are damage

Any error at opening used to wipe the database, even a lock that another process held. Errors that speak of the machine (locks, permissions, space, descriptors)
now wait and retry. A newer format is refused, and left alone.
