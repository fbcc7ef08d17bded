# A long class name took quadratic time

**How it showed.** Found by the review of 688d9fc. Six C++ files of 16 MB, each with a class and a constructor of one very long name and many macros, held up another push for over 77 s.

**Cause.** The two names were compared for each macro.

**Fix.** Only names of up to 255 bytes are compared, as no longer one is a definition. The reader still can't pause, but its time is now linear.

**Test.** `TestLongNamesAreNotComparedAgainAndAgain`, which would not end in time.

**Cost.** None.
