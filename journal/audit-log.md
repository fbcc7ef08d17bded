# The audit log

## The problem

The gateway's own log holds no query and no path, on purpose. So nobody could say what a leaked token had read.

## When a line is written

| Option | Why not |
|---|---|
| After the answer, or from a queue | A full disk or a crash leaves reads that were served and never recorded |
| Before the handler, and again after it | Twice the lines, for what is nearly always one fact |
| **Just before the answer's first byte** | Chosen. A usual page is whole by then, so its one line has the count. Only a streamed answer needs a second |

A change goes the other way: it lands first, and stands if its line fails, since an admin must be able to lock someone out with a full disk.
Its readers before are read in the step that the write is conditional on, so no other change can come between them.

The first version answered an export with 200 and a broken connection when the log was gone. The write was refused as planned, but the flush after it sent the header. The test of a missing log found that.

## The cost

`go test ./internal/cluster/audit -bench Write` gave 9 µs a line in one run on a busy machine, with the file opened and closed each time. At 400 searches a second that is 0.4% of one core.
So the file isn't kept open, and rotating it needs no signal. Lines aren't synced, which would put the disk's latency into every search. A disk that stalls still holds up that gateway's reads.
