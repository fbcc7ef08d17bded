# A bundle that the store fails to give keeps its shards missing

**How it showed.** Found by the review of 688d9fc. A push was acknowledged while its shards were down, and the store then answered 500 for its bundle alone. All four shards stayed missing for every repository. Neither a full push nor deleting the repository ended that.

**Cause.** A 5xx is no verdict, so the push is never given up. It had been published, so the deletion came behind it in each replica's queue.

**A first fix** only let the deletion through. Giving the push up after a time would have freed the shards, but a store with some hosts down looks the same, and damage was final:
shards skipped the push, later pushes lost their content, and the bundle was collected.

**Fix.** Damage by a bundle can now be undone, and so 30 seconds of failures beside a store that works withhold just that repository. Four things had to be kept for [the refill](a-returning-replica-healed-nothing.md):

| What | How |
|---|---|
| The bundles | A replica names them in its report, and may skip the push only once the log holds them. The refill sends from them what no replica has. The scrub and backups pass them by. |
| The content of the push's good slices, and of later pushes | Shards publish what they can of these. The repository is withheld, so those locations do nothing but keep content. |
| Content that the push named by its id | Its other locations may end, and only the unread slice lists it. So the replica gives a location to each file in the repository's tree whose content it has. |
| Content that another repository named, and that only the unread bundle has | Every such bundle is [offered to every refill](a-fork-never-healed-after-an-outage-of-bundles.md). |

Other ways were weighed, and not built. An index of every push by its repository would spare the reports their lists, and cost each push two more writes.
Holding the snapshot horizon would keep named content without the tree, but also all that is deleted in the cluster, for as long as nobody mends the store.

A store with some hosts down may well fail for the tree too. At first the shards then still waited. Now they note the repository in their manifest, and drop no content until it is healed or deleted.
That isn't done for every lost push, since a repository that nobody pushes again would keep others' deleted content for good.

**Test.** `TestABundleThatCannotBeReadKeepsNoShardMissing`, `TestAWithheldRepositoryLosesNothingHoweverLongItsBundleCannotBeRead` and `TestNoPushIsPassedOverBeforeItsBundlesAreKept`.
`TestABundleThatFailsOnlyBrieflyIsNotGivenUp` and `TestAPushIsReportedUnreadableOnlyAfterFailingLongBesideAStoreThatWorks` both fail if the 30 seconds are cut to the 10 of an absent bundle.

**Cost.** The shards are missing for about 40 seconds first, also if the repository is deleted meanwhile. Each further bad bundle of a damaged repository takes its own verdict, where it was skipped at once.
A bad bundle stays in the store until no repository is damaged. Log format 4.
