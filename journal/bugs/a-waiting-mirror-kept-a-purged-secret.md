# A mirror that waited kept what its host had purged

**How it showed.** A model that audited the stated limits purged a secret from the remote of a shared mirror that waited for trust. Readers kept it, and a deleted tag too.

**Cause.** The only way to withdraw was to delete, which doubt mustn't do.

**Fix.** [Doubt withholds](../evidence-for-readers.md). Each step of a sync ends with a review of what the remote has lost.

**Cost.** A mirror that waits fetches once for each new listing.

**Tests.** `TestAMirrorThatWaitsWithholdsWhatItsRemoteHasLost`.
