# An etcd member served before it knew its cluster's name

**How it showed.** `TestADiskFromBeforeARecoveryIsRefilled` failed once for a model, on very busy cores. All three members were held back, since no two named the same founding.

**Cause.** By reading: a member made one attempt to record that name, and went on trying beside its service if that failed. A crash in the next second left it with writes and no name.

**Fix.** A member that has no name yet makes ten more attempts before it serves, unless etcd is full.

**Test.** That test. It covers this only when an attempt fails, so it was also run on a build in which one member's first attempt does. It failed in the same way without the fix, and passed with it.

**Cost.** A member that keeps failing serves that much later.
