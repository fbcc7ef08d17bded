# A late webhook let a private folder be published

**Found by** a model that read the sync's code. Another showed it on real processes.

**How it showed.** A webhook called a path private, and an older one that called it public came afterwards. `spur sync --public` then published the folder at that path.

**Cause.** An event of the same host cleared the path's mark, but events have no order.

**Fix.** No event clears a mark.

**Test.** `TestAWebhookKeepsPrivateWhatNoPassHasListedYet`, which had demanded the opposite.

**Cost.** A repository that turns public before its first pass needs `spur repo set --public`, as a later one does.
