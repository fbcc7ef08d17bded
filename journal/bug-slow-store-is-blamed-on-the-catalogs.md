# A slow store was blamed on the catalogs

**How it showed.** A tester of the core gave each request to the store 3 to 9 seconds. Eight pushes of ten got 503, where the last release took them, and the error said `this catalog is not the leader`.

**Cause.** The leader [checks the marker, the push's objects and the marker again](bug-leader-on-a-copy-of-the-store.md), one after another, within the 15 seconds that a gateway gives the catalogs. The gateway then showed the last answer that it had, which was a follower's.

**Fix.** After 14 seconds the leader answers that the object store is too slow, and the push gets that with its 503.

That mends only about half of them. A tester of the whole release ran the same store, and the rest still said `no catalog answered`. The likely cause, by reading only, is that the gateway's 15 seconds also cover its own look for the marker, and so end before the leader's 14.

The refusal itself stays, as a cost of the checks: a store must answer a `HEAD` in under about 4 seconds. An earlier check of the marker can't stand for the first, since that let a push into a store that was swapped and swapped back.
Two rounds, each with the marker and the objects side by side, would be as sound as three. They would double the requests for a large checkpoint and still fail the tester's store half of the time, so they weren't built.

**Tests.** `TestAPushThatASlowStoreHoldsUpIsToldSo`. The refusal is a known issue: `TestAPushLandsThoughEachRequestToTheStoreTakesSeconds` is expected to fail.

**Cost.** The checks have 14 seconds, where they had up to 15.
