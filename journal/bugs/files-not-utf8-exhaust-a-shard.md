# A few files that weren't UTF-8 took a shard process past 3.5 GB

**How it showed.** One legal file of 100 MiB, a single line of invalid bytes, took 1.5 GB to index and 1.9 GB to search. Ten in one push of 6 MB took 3.8 GB. The review of 688d9fc found it, three times over.

**Cause.** Each invalid byte becomes the three of U+FFFD, and budgets went by the file's size. Decoding grew its buffer by doubling and copied it for `\r\n`. The writer then held a line four more times:
folded, in the compressor's window, in its output and as a filter. A search's texts stayed as garbage beside the ones that took their place.

**Fix.** A text is decoded into one buffer of the right size, which is [charged by that size](push-of-ids-takes-gigabytes.md), lies off the heap and is given back at once.
A line of over 1 MiB is folded in pieces and compressed where it lies. A search charges a whole text by its decoded size, and collects garbage before it reads one of 64 MiB.

**Tests.** `TestIndexingAHugeLineMakesNoCopyOfItOnTheHeap`, `TestEveryPartOfAHugeLineIsFound`, `TestALargeTextWaitsForMemoryAndASmallOneDoesNot` and `TestATextIsDecodedInTheOneBufferThatItAsksFor`.
Two such files now grow the process by about 750 MB. Three of random bytes, which don't compress, took it to about 950 MB. The pushes' own slices are much of both.

**Cost.** A line of 1 MiB or more is compressed without the dictionary. The first search of a large file's whole text also reads the start of each of its blocks.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
