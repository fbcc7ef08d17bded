# Small pushes waited for large ones' cores

**How it showed.** Found by a tester of the gateway. Beside ten pushes of 40 MB, a push of one line took 0.6 to 1 s in the median on a gateway of one to three cores, where the last release took 0.1 s.

**Cause.** [The cores that pushes share](a-burst-of-pushes-took-the-cores.md) had one line. A small push joined it twice, behind all the chunks and bundles of large ones.

**Fix.** Only as many pieces of large pushes as there are cores may be at work or in that line. A small push still waits for the piece that has its core, since Go can't take a core away.

**Test.** `TestASmallPushWaitsForOnePieceOfLargeOnesAtEachStep`.

**Cost.** Beside a flood of small pushes, large ones get fewer turns.
On one core, beside ten large pushes, a push of one line took 0.22 s in the median, against 0.12 s at 688d9fc and 0.01 s alone.
That stays, as a cost of leaving searches their cores. It breaks no promise: the manual says that a small push waits neither for the large ones' memory nor for a backlog, and it always shared the cores.
The wait is bounded, and refuses nothing. A core kept for small pushes would end it, but would take a third of the imports' on four cores, and there is none to keep on one or two.
