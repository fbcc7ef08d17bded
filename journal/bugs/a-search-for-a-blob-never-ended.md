# A search for a blob never ended

**Found by** the fuzz test of runs, in a whole run of CI that it failed.

**How it showed.** One input kept the fuzzer's worker busy for ten seconds. A longer fuzz found another after 300,000 inputs, where CI tries 3,000.

**Cause.** The binary search for a blob took its middle as `(low + high) / 2` in 32 bits. With a damaged upper bound near 2^32 the sum wrapped, the middle fell below `low`, and the search went round for ever.
The last release has that too. A file with such bounds fails its checksum, so in a running shard process only memory that goes bad could do it. No other search in the code adds its bounds.

**Fix.** The middle is `low + (high-low)/2`. Damaged bounds now give an index out of range, which is diagnosed as any other.

A tester of that fix flipped each bit of a small run, and found four more loops that then never ended, one of which took ever more memory. Three step to the end of an event's group, and one to the end of a position's tier.
The two functions that give those ends now fault if the end isn't ahead.

**Tests.** `TestASearchForABlobEndsThoughItsBoundsAreDamaged` and `TestEveryWalkEndsWhicheverBitIsFlippedInMemory`, which hang without the fixes. After the first fix each of the 16 fuzz targets ran for 130 seconds, on 0.4 to 6 million inputs, and none failed.

**Cost.** One subtraction for each step of the search, and two checks of bounds for each group that a walk skips.
