# The lag left out a default branch that was being renamed

**Found by** a model that checked a record of requests.

**How it showed.** `ref:* -ref:main` gave a stale commit of `master` with no lag, while a push that renamed it to `main` was pending.

**Cause.** The catalog judged the branch by its pending name alone.

**Fix.** It is in scope if the query allows it now, or will then.

**Test.** `TestADefaultBranchIsBehindThoughItsNextNameIsLeftOut`.

**Cost.** None.
