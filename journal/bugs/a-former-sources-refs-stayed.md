# A former source's refs stayed

**Found by** a model that tested pushing and mirroring.

**How it showed.** A new source's reader saw the old source's branch.

**Cause.** Only a take-over deleted refs.

**Fix.** A change of source says what becomes of them, and a mirror compares histories.

**Test.** `TestAnotherSourceMustSayWhatBecomesOfTheRefs`.

**Cost.** Not measured.
