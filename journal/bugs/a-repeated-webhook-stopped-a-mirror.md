# A repeated webhook stopped another repository's mirror

**Found by** a model, as a lead that had no test.

**How it showed.** A mirrored repository was deleted, and another took its URL. One of the first one's webhooks was then delivered again. The mirror turned private, and needed `--repo`.

**Cause.** Any other id at a path counted as a replacement.

**Fix.** A record keeps a hash of each webhook that it has taken in, and passes over a repeat whose id isn't the present one. It also does after an absence, since a tester showed that the original's repeat vouched for a refused fork (`TestARepeatedWebhookVouchesForNoFork`).

**What remains.** A webhook that never arrived before, as after a failed delivery, still stops the mirror. Passing over all events of a former id would end that. We tried it, and `TestAFormerRepositoryThatReturnsGetsNoReaders` failed: a repository that was renamed back got its successor's readers. Stopping neither leaks nor deletes, so `TestALateWebhookOfAFormerRepositoryStopsNoMirror` is marked.

**Test.** `TestARepeatedWebhookOfAFormerRepositoryStopsNoMirror`.

**Cost.** 17 bytes under `--data` for each webhook of a plain URL, until that leaves its list.
