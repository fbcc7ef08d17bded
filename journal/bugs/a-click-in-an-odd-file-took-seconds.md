# A click in an odd file took seconds

**Who found it.** A model that attacked clicks.

**How it showed.** In 2 MB of Swift that says only `let let …`, a click took 8 s of a gateway's core.

**Cause.** The time was linear, but each keyword began a pattern of 128 tokens, and those loops weren't counted against the file's steps.

**Fix.** They are, and the reading ends with the steps. Of about 80 repeated units in each of 14 grammars, none grew faster than its size between 50 and 200 KB.
On busy cores, 200 KB of that Swift took 3.1 s before. Only one unit now takes over 0.5 s: C#'s `A<`, at 1 s.

**Test.** `TestATextThatIsReadManyTimesOverRunsOutOfSteps`. **Cost.** Such a file's answers are guesses.
