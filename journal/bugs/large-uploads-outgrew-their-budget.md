# Large uploads outgrew their budget

**How it showed.** `TestLargeRequestsTakeLittleMemory` failed now and then on a busy machine: 40 uploads of 30 MB grew a gateway by 1,011 MB, against a
limit of 1,000. The review of 688d9fc found it.

**Cause.** Two budgets counted a file's size, and not its copies. A long line is read, and then decoded. A bundle holds the content, a copy of its largest
slice, and the compressed result. So budgets of 272 MiB let in about 600 MB, and the collector's room came on top.

**Fix.** A long line is charged three times its length, which is the worst case, and a bundle what `Builder.EncodingMemory` says.
With 40 such uploads at once, three times over, on 4 cores of a busy machine, the gateway's peak fell from 933-966 MiB to 643-714.

**Test.** `TestALargeFileIsChargedWhatItTakes` compares each charge with the bytes allocated. The first test's limit is unchanged.

**Cost.** Two files of 30 MB are stored at once, where four were. The 40 uploads took as long as before, on a local store.

It was timed against 688d9fc with other fixes, in [the row for f1c7d51](../cost-of-the-fixes.md).
