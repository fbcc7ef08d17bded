# A rehearsed step hid files from searches just before it

**How it showed.** The checker, on a build that rehearses every change, found an exact count that lacked a file. It was at an epoch between a rehearsal and its step. No release had this.

**Cause.** A search at an earlier epoch puts back what has ended since. It went through the batches of endings backwards, and stopped at the first ending that was old enough.
A rehearsed step has its own endings first. It could then add one batch with others of its own epoch and of those in between, and the search stopped in that.

**Fix.** Only a batch whose last ending is old enough stops the search. The cost is one comparison for each batch.

**Test.** `TestASearchFromBetweenARehearsalAndItsStepFindsEverything`. The random histories had missed it.
