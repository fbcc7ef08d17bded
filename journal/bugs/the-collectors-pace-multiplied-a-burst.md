# The collector's pace multiplied a burst

**How it showed.** Found by [the run of the worst inputs](../floods-and-worst-inputs.md). Fifty bodies of 800 kB, of which the door let in about twenty at a time, grew a gateway by 894 MB. A trace of a second run had a goal of 283 MB for a live heap of 22.

**Cause.** The room for garbage is set after each collection as a percentage, which is up to 3,200 for a small, busy heap. Under load that setting can come a collection late, and then applies to a heap that has grown.

**Fix.** Each setting also limits the runtime's memory, to the live heap and one and a half times the room. The limit moves with the heap, so the collector doesn't spin when large files really need more. The same run then took under 360 MB.

**Test.** `TestAPaceThatIsOutOfDateDoesNotMultiplyABurst`.

**Cost.** A heap that grows by over 190 MB at once is collected once or twice more, and freed memory goes back to the system sooner. That wasn't timed.
