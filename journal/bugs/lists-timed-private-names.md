# A list's time told of private names

**How it showed.** An anonymous list with a `prefix` that 2,000 private names had took 2.45 ms, against 1.22 for one that none had. Forty names added 0.09 ms. One name didn't show in 500 tries.

**Who found it.** The author of `prefix` pointed at it, and the independent check timed it. By reading, d26cf91 had the same leak through a made-up cursor.

**Cause.** A caller who can read many repositories is listed by a walk through all names, and could choose where it began.

**Fix.** A prefix is looked for only among the caller's own repositories, and a list's cursor is signed. My first fix only took the owner from the prefix, which left the walk to anyone who could read nine of that owner's repositories.
An index by audience and name would need no limit, but it is a new table with a migration.

**Tests.** `TestAGuessAmongManyReadableRepositoriesWalksNoNames` and `TestAListGoesOnOnlyFromAPlaceThatTheClusterGave`.

**Cost.** Someone who can read over 10,000 repositories gets completions from the first 1,000 until they have typed the owner and its slash. A list's time still told how many hidden names lay between two readable ones, until [a later fix](a-long-list-timed-hidden-names.md).
