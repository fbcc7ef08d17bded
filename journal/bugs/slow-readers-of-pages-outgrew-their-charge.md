# Large pages held twice what they were charged

**How it showed.** Found by [the run of the worst inputs](../floods-and-worst-inputs.md). With 600 slow readers of the largest page, a gateway grew by 1.1 GB. Its queue had given out 360 MB.

**Cause.** A page reserved at most two pieces, but each runs over by a line with its context, the output has a buffer, and a file's first piece was kept until its last was written. A request for fewer lines reserved still less, however long they proved.

**Fix.** A page of over 256 KiB reserves 2 MiB, before it writes. A piece that is written is let go. The same run then took 465 MB.

**Test.** `TestAPageThatProvesLargeReservesWhatItHolds`, and the pages in `TestSlowAndSilentClientsHoldUpNoOther`.

**Cost.** A gateway sends about 180 large pages at once, where it sent 360.
