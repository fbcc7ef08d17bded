# A backup of several machines took ten minutes to serve on a spare one

**How it showed.** The drill's last part was run on a spare machine with a real cluster's backup. Every shard was missing for 603 s, and the drill gave up. Found by the review of 688d9fc.

**Cause.** The restored map named the real cluster's processes, and the catalog waited `--rebuild-after` for them.

**Fix.** `spur up` drains every machine that the cluster knows and that it doesn't run itself. A shorter wait after any restore was refused: on a real cluster's machines, a process that is only slow to start may have the last good copy of a file.

**Test.** `TestABackupOfMachinesIsTriedOnASpareOne`.

**Cost.** With `spur machine` on other hosts, the old ones must still be drained by hand.
