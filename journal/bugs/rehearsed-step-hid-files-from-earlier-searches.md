# A rehearsed step hid files from searches just before it

**How it showed.** The checker, on a build that rehearses every change, found an exact count that lacked a file. It was at an epoch between a rehearsal and its step. No release had this.

**Cause.** A search at an earlier epoch puts back what has ended since. It went through the batches of endings backwards, and stopped at the first ending that was old enough.
A rehearsed step has its own endings first. It could then add one batch with others of its own epoch and of those in between, and the search stopped in that.

**Fix.** Only a batch whose last ending is old enough stops the search. The cost is one comparison for each batch.

**Test.** `TestASearchFromBetweenARehearsalAndItsStepFindsEverything`. The random histories had missed it.

**That this was the checker's wrong count.** That test fails through a public repository's content, and the count was of a private ref. `TestACountFromBetweenARehearsalAndItsStepHasEveryFileOfARef` stages the record's case, and without the fix counts three of four files, as the record has it.
It took three tries, since four things must meet. The rehearsal spares more events than have come since. A push in between removes a file of the same run. The step's own entry publishes another such push. And all those events are few enough for the step to merge them at once.
`TestCountsAtEveryEpochAroundSmallRehearsedSteps` plays such steps at random. Without the fix it first failed at seed 22, and with it 200 seeds passed.
Since a repository's own pushes wait for its refiling, the seed that fails without the fix is 262.
