# A rollback published a fork that both releases refuse

**How it showed.** A second reader upgraded from 5d20ddae with a real Gitea, where a fork had taken a shared mirror's URL. The new release refused it. After going back, 5d20ddae gave it to the readers.

**Cause.** 5d20ddae knows a repository's id only from its record in `--data`. The new release moved the id to the cluster, and erased it there.

**Fix.** The record keeps the id for as long as the repository has readers and the cluster has the same one.

**Test.** `TestAnUpgradeStoresTheCachedID`.

**Cost.** None. The older signs, such as a count of pull requests, are still dropped, so 5d20ddae learns those afresh.
