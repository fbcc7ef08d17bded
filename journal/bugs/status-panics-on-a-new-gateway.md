# A status panicked on a gateway that had no map

**Found by** the last independent check of the promises.

**How it showed.** While a new cluster started, `GET status` broke its connection with a nil pointer.

**Cause.** One fix made the status ask every replica, and another left the routes nil until the first map.

**Fix.** A survey without a map finds no shard, and the status goes by the catalog's reports.

**Tests.** `TestASurveyBeforeTheFirstMapFindsNoShard`.

**Cost.** None.
