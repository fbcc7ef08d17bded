# A withheld repository looked empty

**Found by** a model that tested clients.

**How it showed.** A reader who was held back got an empty folder, and 404 for its files.

**Cause.** Views took a hidden commit for no files.

**Fix.** They answer 503 with `not_indexed`, which callers must now expect. It wasn't timed.

**Tests.** `TestAFirstPushOnItsWayIsNoEmptyRepository`, `TestNewReadersNeverSeeAReplacedCommit`.
