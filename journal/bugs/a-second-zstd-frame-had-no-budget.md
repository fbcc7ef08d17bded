# A second zstd frame had no budget

**How it showed.** 32 bodies of 2.6 kB took a gateway to 2.3 GB. Each had a small first frame, and a second with a window of 64 MiB. The review of 688d9fc found it.

**Cause.** Only the first frame's window was reserved, and the decoder could grow to the limit.

**Fix.** The body is followed from frame to frame. A decoder stops before a frame with a larger window than its own, and a new one is reserved.
Refusing such a frame would have been shorter, but two compressed files that are joined are a valid body.

**Test.** `TestEachFrameOfAZstdBodyReservesItsWindow`.

**Cost.** One token now has at most 192 MiB of windows, where it had 256.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
