# A sum kept the lines that an oversized patch had removed

**How it showed.** The author of the patches suspected it, and an independent tester showed it on real processes. A file grew past 100 MiB, lost a line with that change, and later shrank.
`rev:at.time` gave that line at every later date, and a trend that called itself exact counted it. Both had `oversized_files`, which excuses a missing line and no false one. It was never released.

**Cause.** An oversized patch has no lines, so its removals are in no sum.

**Fix.** A sum with such a patch in scope gets `too_broad`, as one that lacks a shard is refused.

**Cost.** One such file refuses every sum that doesn't leave it out, and the refusal doesn't name it. Sending the removals alone would keep most of those sums, and needs a patch that has lines and is oversized too.

**Test.** `TestPatches/an_oversized_patch_refuses_sums`.
