# The refusal of a token could outlast a search's timeout

**Found by** a reader of the changed tests.

**How it showed.** By reading, and then in a test: with a catalog that was slow to say that a token isn't live, and then silent, the answer took up to twice the timeout.

**Cause.** Since new tokens are checked together, a refusal takes two calls, and each had the whole timeout.

**Fix.** The second gets what the first has left. The wait for a turn in between, which slows a flood, still doesn't count.

**Tests.** `TestTheRefusalOfATokenKeepsToTheSearchsTimeout`.

**Cost.** None.
