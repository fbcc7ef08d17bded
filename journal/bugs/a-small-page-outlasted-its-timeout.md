# A small page outlasted its timeout

**How it showed.** With twins 200 ms away, `limit` 1,000 and `context` 100, a page of 199 kB with a timeout of 1 s came after 25 s. The review of 688d9fc found it.

**Cause.** Once any result was written, each fetch got a timeout of its own, which only a large page should. And with so much context, a fetch asked for 8 files.

**Fix.** Fetches stop at the timeout, with `budget`, until 512 KiB are written. They ask for up to 32 files once the page's files have proved small. More would loosen the bound on memory, since each process may run over by one line with its context.

**Test.** `TestOnlyALargePageOutlastsItsTimeout`.

**Cost.** Such a page is now cut short, where it was late and whole. So is a large one that can't fetch its first 512 KiB in time.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
