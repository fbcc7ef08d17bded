# A huge repository's refiling held up its rank, its new readers and its pushes

**How it showed.** A search just after a change of stars had the old order. Beside ten changes a second, a new reader and a push waited 45 s. Another repository's refiling was then forced unrehearsed. A model found these among the journal's caveats.

**Cause.** Only a grant's answer waited for the refiling. Each change made shards start their rehearsal again. All refilings had one clock.

**Fix.** From format 6, a change of rank is answered after the refiling. A refiling that something waits for keeps its goal, and another follows for the later changes. Pushes that have waited are published during that one, under the Word that the files have. A large one is rehearsed before it: a model that tested the first version found that those still waited. Each refiling has its own clock. Changes between public and private still start again, so that nothing private is filed as public. Ranking by the view's settings wasn't built: a scan would have to read a risen repository first.

**Test.** `TestAHugeRepositoryRanksByItsNewStarsOnceTheChangeIsAnswered`, `TestLaterChangesHoldUpNeitherANewReaderNorAPush`, `TestEachRefilingHasItsOwnClock`, `TestAChangeThatKeepsTheGoalKeepsTheRehearsal`. `TestHugeRepositoriesKeepEveryPromiseThroughFaults` runs the checker on a build to which every repository is huge.

**Cost.** A change of a huge repository's stars is answered as late as a grant, or with `pending` after 10 s. A removal is still answered at once, so a repository that turns private keeps its public rank until it is refiled. Unbroken refilings can hold the horizon for 7.5 minutes, and are then all forced.
