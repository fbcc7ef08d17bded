# A fork's own webhooks vouched for it

**Found by** a model that tested sign-in and mirroring on a real Gitea.

**How it showed.** A fork took an absent URL, and was refused. After two of its webhooks, its commits reached the original's readers.

**Cause.** The original's id had never been heard. The first event's id was saved, and the second matched it.

**Fix.** A first id isn't saved while an absence is in doubt.

**Test.** `TestAForksOwnWebhooksDoNotVouchForIt`.

**Cost.** None.
