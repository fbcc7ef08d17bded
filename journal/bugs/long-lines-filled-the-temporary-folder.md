# Long lines filled the temporary folder

**How it showed.** Ten gzip bodies of 300 kB, each the start of a line of 300 MiB, held 3 GB of the gateway's temporary folder. The limits allowed 320 GiB. The review of 688d9fc found it.

**Cause.** A long line waits on disk until all of it has come, and nothing counted those files.

**Fix.** They share 1.5 GiB, reserved as they grow. Lines that had half arrived could then block each other, so one at a time may go on without the budget.
Refusing at once would avoid that too, but would throw uploads away that need only wait.

**Test.** `TestLongLinesShareABudgetOfDiskAndAllArrive`.

**Cost.** Past 768 MiB of long lines from one token, they arrive one at a time, and one that waits for 30 s gets 429.
