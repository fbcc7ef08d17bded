# A zone that took no calls made shards missing

**How it showed.** A model that played the operator dropped all calls into one zone of three, whose own calls still got out. In five cuts of six, the other gateways lacked up to 4 of 6 shards, and counts got 503.

**Cause.** A healthy replica whose feeder was in that zone needs 0.8 s to change it. Its walled twin went on reporting, so after half a second the visible epoch left the healthy one behind.

**Fix.** A replica that is silent is waited for 1.9 s, in which it can give up two feeders. One that is heard, and only slow, still gets half a second.

**Test.** `TestAReplicaThatHasLostItsFeederIsNotLeftBehindForATwinThatReports`.

**Cost.** When a shard process dies, pushes and changes of access become visible up to 1.4 s later, once.
