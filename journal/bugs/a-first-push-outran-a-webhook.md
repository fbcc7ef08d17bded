# A first push landed public after a webhook had said private

**Found by** a model that attacked [the fix for late webhooks](a-late-webhook-opened-a-folder.md).

**How it showed.** A webhook got 200 during a new repository's upload under `--public`. Anyone could then read it for 30 ms.

**Cause.** The push creates the repository as public, and the webhook found none to close.

**Fix.** The webhook creates the repository as private, so the push's settings are refused. Cancelling the push was built first, and failed: a proxy had its whole body already.
Pushing privately and opening afterwards would have the same gap before its second write, and leave the repository private after a crash.

**Test.** `TestAWebhookThatSaysPrivateStopsAPushThatWouldPublish`.

**Cost.** The upload is made again. If it then fails, an empty private repository stays.
