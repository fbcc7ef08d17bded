# A zstd frame with the longest header was refused

**Found by** a tester of the core.

**How it showed.** A valid frame, made by hand, whose header had all 18 bytes got 413.

**Cause.** The reader that reserves each frame's window looked at `zstd.HeaderMaxSize` bytes. That is 17, since it leaves out the magic number.

**Fix.** It looks at four more.

**Tests.** `TestAZstdFrameMayHaveTheLongestHeader`.

**Cost.** None.
