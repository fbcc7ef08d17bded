# A lost cache kept what had left the list

**Found by** the review of 688d9fc.

**How it showed.** The cache folder was cleared, and a URL left the list. Its repository stayed public, with exit 0.

**Cause.** Departures were found in the records alone.

**Fix.** Each pass makes a record for whatever the server has from this list. A source now names the machine too; see [the design](../sync-compares.md).

**Tests.** `TestWhatLeftIsWithdrawnWithoutItsRecord`, `TestAListOfTheSamePathOnAnotherMachineIsLeftAlone`, `TestWhatAnEarlierReleaseLeftBehindIsOnlyHidden`.

**Cost.** One write for each repository at the upgrade.
