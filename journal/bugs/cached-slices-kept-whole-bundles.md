# Cached slices kept whole bundles

**How it showed.** Found by the review of 688d9fc. While a replica caught up, a gateway's cache of 128 MiB held 1,017 MiB.

**Cause.** A small bundle is read whole, and its slices pointed into it. The cache counted only them.

**Fix.** The wanted slices are copied out. The cache also counts its keys and maps.

**Test.** `TestACachedSliceKeepsNoMoreOfItsBundle`.

**Cost.** A copy of at most 256 KiB for each read.
