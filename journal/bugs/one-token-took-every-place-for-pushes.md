# One token took every place for pushes

**How it showed.** A token that can only push could hold all 1,024 places with slow bodies, for an hour, and every other push got 429. The review of 688d9fc found it by reading.

**Cause.** The places were one count for all senders.

**Fix.** There are 2,048, of which a token may have half of what the others leave. A stalled push gives its place to another token that lacks one.

**Test.** `TestOneTokenCannotTakeEveryPlace`.

**Cost.** Several tokens together may have twice as many pushes in progress.
