# A search's time told of a repository while it was withheld

**How it showed.** Someone pushes the removal of a secret and then opens the repository. Until that push is searchable, new readers get no results from it, but their searches' time could spell the secret out. The review of 688d9fc saw this in the code.

**Cause.** Its locations are live and have the new readers, so they were in [sight](../sights.md). Only a request's view says that it is withheld.

**Fix, where readers are added.** A request takes a withheld repository's positions out of its sights, before it finds the caller's own docs.

**What failed, where it is made public.** A request did the same, and also took out the docs that only those positions made public. A tester of sights made a repository of 600,000 files public during a push, and every stranger's search for anything took 805 ms and ended with `budget`.
Each public position needs a look at its blob's other locations, about 1 µs, and the result can't be kept, since any push may give the blob another.
A bound of 2,000 locations in a shard left larger repositories in sight. And a snapshot from before the change had one of any size in sight, since a sight has what became public later.

**Fix, where it is made public.** The replaced commit never becomes public in a shard. The catalog gives the repository an *opening* access word until its embargoes end. Anyone may read such a word, so lists, names and lag work as they did.
But it has a reader list of its own, which shards file as any private one, and the catalog adds that list to the searches from which the repository isn't withheld. The entry that publishes the push also brings the public word, so the secret is public at no epoch.
The code that took public locations out of a sight is gone.

| Also considered, and not built | Why not |
|---|---|
| Keep the old private word | Everything in the catalog that asks who may read would need a second case. An earlier reader who then left the team would lose a public repository |
| Let a shard put off the rewrite while it has a push pending | Its locations and the access table would disagree, and a salvaged replica would rank otherwise than its twin |
| A second public sight in each shard | It would have to outlast the embargo for as long as snapshots do, and be saved |

**Tests.** `TestShardsFileARepositoryAsPublicOnlyOnceItsEarlierPushesArePublished` for the catalog. For a shard, `TestWorkTellsNothingOfAWithheldRepository`, and `TestWorkTellsNothingOfALargeWithheldRepository`, which also asks at snapshots from before and from meanwhile.

**Cost.** A repository that is made public while a push is pending has its locations [rewritten](a-monorepos-stars-made-shards-missing.md) twice. Meanwhile it goes on ranking as private for its earlier readers, which a tester of the core noticed, and is **still open**: `TestAnOpeningRepositoryRanksAsPublic` is expected to fail. The one attempt gave such a repository the last public tier. Its earlier readers then lost its results altogether, and `TestWorkTellsNothingOfALargeWithheldRepository` failed, since a tier is also what puts a location in a sight. It was undone. A tier of its own would change the format of runs, and the word has no bits left for the stars. A cursor keeps the order of its snapshot, as it does across any change of settings.
An embargo that an earlier release began keeps its public word, and so stays in sight until it ends.
