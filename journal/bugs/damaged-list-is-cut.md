# Damaged repositories past 1,000 weren't counted

**How it showed.** Found by the review of 688d9fc. Of 1,100 damaged repositories an answer named 1,000, and said nothing of the rest.

**Cause.** The catalog stopped looking at the 1,000th.

**Fix.** It counts all that the caller can read and the query doesn't rule out, and answers carry that as `damaged_repos`.

**Test.** `TestDamagedRepositoriesPastThoseNamedAreCounted`.

**Cost.** While repositories are damaged, each search that names none checks them all. With 100,000, `BenchmarkManyDamaged` went from 0.16 to 3.5 ms; a query that ruled them all out took about that before.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
