# What no design of the store or the clock can end

A model that read the manual's caveats listed each of these as a bug. This page says why they stay.

## A snapshot that lacks the store's last 2 seconds

Take a snapshot, push, and start the only catalog on the snapshot. Or push, and let the store lose that push's objects. Every byte and stamp that a process can read is the same in both cases, so no rule can tell them apart.
The choice is only whether both stop the cluster. Stopping [was built twice](bugs/snapshot-passes-for-the-store.md), and then one lost bundle was an outage for everyone. Going on withholds and names the repository, and `spur adopt-store` refuses such a copy beforehand.
A third try dropped the condition on the archive, so that the last push alone decides. It did stop on such a snapshot, in `TestASnapshotThatLacksOnlyTheLastSecondCountsAsAStoreThatLostIt`, and so on any store that has lost two objects of one push. It wasn't kept.
Going on loses nothing while the real store exists: [put its bundles into the snapshot](../docs/damage.md#healing), or send a full push.

## A power cut that undoes Garage's last write

Garage answers a PUT before its last transaction is sure to outlast a cut on all hosts, and S3 has no call that asks for more.

| Option | Why not |
|---|---|
| Read the object back | The hosts answer from their caches |
| Acknowledge only after a later PUT | That one may go to other hosts, or join the same transaction. It would double a push's wait, for a guarantee that Garage doesn't give |
| Acknowledge only once shards have saved the push | Pushes would fail while a shard is down |
| Put the content in etcd | A push may have gigabytes |

**Tried.** One Garage host with both fsyncs ran on an ext4 image. It was killed as soon as a PUT was answered, and started on what had reached the device. That lost 0 of 15 objects, 0 of 15 that were read back,
and 0 of 15 that a second PUT followed. The medians were 17, 19 and 25 ms. Garage probably commits again, for its own tables, sooner than we could cut. So the second PUT costs half as much again, and no gain could be shown.

So a push is as durable as the store's PUT. One that was undone is [damage](../docs/damage.md#when-data-is-lost), which answers name.

## Clocks that are wrong

One wrong clock [no longer refuses a token's reads](bugs/clock-ahead-refused-live-tokens.md). After all processes were down, a clock that is a day ahead and an outage of a day look the same. So there the token is refused, and [never deleted](bugs/clock-wrong-for-hours.md).
The age of lag is too low only by [time that no process measured](bugs/skewed-clock-hides-lag.md), for the same reason.

## Estimates after an uneven split

Shards then differ twofold, and estimates of cost take them for equal. But the large ones have consecutive numbers, and a sample of 36 is spread evenly over the numbers. So it holds its share of the content to within 3%,
at every step of a split and from every start (`TestASampleOfUnevenShardsHoldsItsShareOfTheContent`). Counts themselves come from all shards. Weights would gain nothing that could be seen.
