# A quoted bracket hid wide classes

**How it showed.** After `\Q[\E`, a regex could have 1,300 wide classes, where 16 are allowed. One took 5 s to parse, and a flood failed others' searches. The review of 688d9fc found it.

**Cause.** The count didn't know `\Q…\E`, and took the quoted bracket for the start of a class.

**Fix.** It skips quoted text. The queue's price for parsing reads no syntax at all, so a like mistake can't hide from it.

**Test.** A row of the parser's table of errors, and `TestOnlyWideRangesMakeAQueryCostlyToParse`.

**Cost.** None.
