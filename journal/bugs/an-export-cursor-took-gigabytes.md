# An export's cursor took gigabytes

**How it showed.** A made-up cursor of 3 million empty places got 400, but only after 250 MB. Twelve at once took 2.9 GB. The review of 688d9fc found it.

**Cause.** The cursor was decoded first, and its places counted afterwards.

**Fix.** Its fields are counted before it is decoded.

**Test.** `TestACursorOfTooManyPlacesIsRefusedBeforeItIsDecoded`.

**Cost.** None.
