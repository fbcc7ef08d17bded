# After a second without reports, the status showed no shard and no content

**Found by** a model that tested overload and width.

**How it showed.** The gateways stalled for 1.2 s. The status then said that no shard served, while searches were whole.

**Cause.** A process that was quiet for a second didn't count as serving, and sizes came from serving replicas alone.

**Fix.** While most processes have just fallen quiet together, the status waits for their reports, or until they count as down. Sizes come from any replica's last report.

**Test.** `TestTheStatusWaitsOutAStallOfTheReports`.

**Cost.** When most shard processes do die at once, a status takes up to 2 s longer.
