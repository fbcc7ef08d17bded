# `spur up` took its shape from an outdated disk

**How it showed.** A model that attacked [the fix for resized shapes](true-shape-refused-after-a-resize.md) found it. `spur up` refused to start after a restore from before a resize, or after its catalog's disk was lost.

**Cause.** Only that disk told of a resize, and a recovery leaves it as it was.

**Fix.** `up.json` remembers the resize, and the last recovery's generation. A disk of another is ignored.

**Test.** `TestUpKeepsItsFirstFlagsThoughItsCatalogsDiskIsLostOrOutdated`.

**Cost.** None. If the disk is lost before any start has read it, the new number is refused until a start without the flag.
