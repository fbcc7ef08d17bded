# A loss in mid-split made every backup fail

**How it showed.** A model that tested backups found it. The halves served, and each backup said to try again in a minute.

**Cause.** The parent was stuck on a lost bundle that its halves were past, so nothing gave that push up. Damage elsewhere kept the parent from retiring, and a backup needs every live shard.

**Fix.** A parent that needs repair retires although repositories are damaged. Its halves keep its segments, which may have a push that they went without. It is a rule of format 6.

| Also weighed | Why not |
|---|---|
| The parent gives the push up alone | It withholds repositories that the halves have whole, and with lost manifests all of them |
| Retire only once the damage is `--snapshot-age` old | Built first. Backups still failed for those 6 minutes |
| Backups skip the parent | The log's floor would still stand still |

**Test.** `TestALossInMidSplitStopsNoBackup`, `TestHalvesKeepTheSegmentsOfAParentThatRetiresBesideDamage`.

**Cost.** The halves fetch their parent's segments once more.
