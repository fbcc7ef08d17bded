# Pushes that had queued were published in one step

**How it showed.** Behind one slow push, 300 pushes of 7,500 files became ready at once, and their shard was missing for 20 s. A model that tested the write path found it.

**Cause.** An entry was bounded by its pushes, and not by their files. Also, a shard listed only four rehearsals, so a fifth huge push went without.

**Fix.** A push's row has its growth, and the leader bounds the growth that is published and not yet visible. Light pushes have a bound of their own. Until `spur upgrade finish`, the size of the slices stands in for the growth. Every huge push is rehearsed, those of one repository in turn.

**Test.** `TestPushesThatHaveQueuedArePublishedAFewAtATime`, `TestEveryLargePushOfAQueueIsRehearsedInItsTurn`.

**Cost.** About ten bytes of the log for each push. A queue drains by one step for each round of reports. Not timed.
