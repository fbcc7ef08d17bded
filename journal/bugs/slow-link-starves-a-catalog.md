# A catalog on a slow link never got a page of large entries

**How it showed.** The review of 688d9fc saw it by reading. At 100 Mbit/s, a catalog that was 24 entries of 512 KiB behind never caught up.

**Cause.** A page was 32 entries of any size. A slow read is asked for again every 100 ms, and the copies shared the link until all had run out of time.

**Fix.** A page aims at 1 MiB, going by the entries of the last, and has one entry after a read that failed. Spacing the copies out would have made every election in etcd cost searches more. Sizing pages by their time would have left a distant catalog with one entry for each round trip.

**Test.** `TestLargeEntriesAreFollowedOverASlowLink`.

**Cost.** The first page of large entries may still fail, after 5 seconds.
