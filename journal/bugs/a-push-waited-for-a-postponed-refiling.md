# A push waited for a postponed refiling

**Found by** a model that recorded clients' requests.

**How it showed.** A repository took half of `--table-mib`, and lost two readers in turn, so its second refiling was postponed. Every reader found the next push after 0.2 s, but `wait=true` hung for 60 s and answered `searchable: false`.

**Cause.** A push awaited any refiling that had begun before it, as a grant does. But pushes are published during one that is postponed.

**Fix.** A push awaits a postponed refiling only if the repository has a principal, or the public, that its filed readers lack. Those can't find the push until then.

**Test.** `TestAPushAwaitsAPostponedRefilingOnlyForNewReaders`.

**Cost.** Such a push's waiter reads two more rows at each look. It still waits if a new principal names only people who could already read.
