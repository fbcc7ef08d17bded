# Floods and the worst inputs, on real processes

## The problem

The fixes for floods had tests inside their packages, which check that each budget is kept. None showed that the budgets add up, or that what is charged is what is held.

## The design

`test/strain` starts a cluster for each case, of 4 shards with twins on 2 processes. While the case runs, a light user searches five times a second, and each answer must be whole. No process may end, or grow by over 1 GB.

- **The cap is `RLIMIT_DATA`.** It needs no privilege, where a cgroup does. It counts addresses and not pages, so it is twice the goal, and resident memory is watched beside it.
- **Callers have tokens of their own.** One caller may have only half of each budget, so a single one shows half of the worst.
- **The usual run has the quick cases, and the light user's timeout is 10 s,** so that a busy machine fails none. `-full` runs all, with the default timeout.

## What the first run showed

No flood failed a search. The worst inputs and the slow clients showed these:

- [Queries of many regexes](bugs/cached-queries-kept-their-automata.md), [the largest files](bugs/the-largest-files-outgrew-a-gateway.md), [large pages](bugs/slow-readers-of-pages-outgrew-their-charge.md) and [reads of a team](bugs/reads-of-a-large-team-had-no-budget.md) took more than their budgets.
- [The collector's pace](bugs/the-collectors-pace-multiplied-a-burst.md) multiplied a burst.
- [Pushes that trickled](bugs/trickling-pushes-kept-their-memory.md) kept others out.
- [Stored paths add up](bugs/stored-paths-add-up-in-memory.md), which is mended for long paths, and open for the number of files. The cases with the most paths push to one repository, since fifty take many minutes to index.
