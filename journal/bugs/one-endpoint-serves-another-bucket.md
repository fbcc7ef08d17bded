# One endpoint that served another bucket lost pushes

**How it showed.** A tester of the core made one of three `--s3-endpoints` serve an empty bucket of the same name, as a host does that was installed again and not joined. All 20 pushes were acknowledged with no warning. Once the host was put right and the shards' disks were lost, 8 or 9 repositories were damaged.

**Cause.** A PUT goes to any host, and a read succeeds if any host has the object. So the leader found the marker on a right host, and the push on the wrong one.

**Fix.** The S3 client looks for each object that it has stored through the other endpoints. If one denies it, the write fails and names both, and the object is deleted. That covers every writer: pushes, checkpoints, the archive, backups and recoveries.

A write waits up to 5 seconds for a first answer, and then 250 ms for the rest. Hosts that are silent aren't asked while another isn't. If none answers, the write counts, since one endpoint must be enough, unless that host's last check found a dispute.

| Option | Why not |
|---|---|
| Write only to hosts that have the marker | A new cluster's marker may itself go to the wrong host, and a backup has none |
| Go on with the majority | Two stale endpoints would outvote the right one, and two endpoints have no majority |
| Check each host once, or every few seconds | The tester's host went wrong while the cluster ran |
| Try the next host after a denial | Built first. A copy under a given name then reached both buckets, and passed for agreement |

**What can't be told.** While no right endpoint answers a process, a wrong one that it has had no dispute with looks like the last host that is up. A push still needs the leader to find the marker, which only a right one has.

**Tests.** Those of `objstore/samebucket_test.go`.

**Cost.** With several endpoints, each PUT is followed by one `HEAD` at each of the others, side by side. With one endpoint, nothing. While one is wrong, no push is taken and the log isn't archived.
With only two endpoints, writes wait for up to 5 seconds when one falls silent.
