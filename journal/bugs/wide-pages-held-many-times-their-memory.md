# Wide pages held many times their memory

**How it showed.** With 64 processes and `context=100`, 150 pages held 1,967 MiB of a gateway whose budget is 384. A model that tested a wide cluster found it.

**Cause.** Each process could overrun its share by a line with its context, and had 16 KB to spare besides. The page kept all that came.

**Fix.** A process sends no file that takes over twice its share. The spare bytes add up to 1 MiB at most. A page keeps one piece of files, and fetches the rest in their turn.

**Test.** `TestAPageHoldsOnlyAPieceOfTheFilesOfManyProcesses`, `TestTheSharesOfAnAnswerDoNotGrowWithTheWidth`.

**Cost.** Past 64 processes, a page with files of several KB needs a fetch more often. Not timed.
