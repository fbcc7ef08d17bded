# A webhook for a folder's new repository was dropped

**Found by** a model that tested mirroring.

**How it showed.** Under `spur sync --public FOLDER`, the host made a private repository and said so. The next pass published it.

**Cause.** Events were kept only in the records of repositories that a pass had listed. A folder has no stranger's check to make up for that.

**Fix.** Each source that may have folders keeps a mark for each path that is called private, before the webhook is answered. `--public` opens no new folder that has one.

**Tests.** `TestAWebhookKeepsPrivateWhatNoPassHasListedYet`.

**Cost.** An empty file for each private path. A pass that comes before the webhook still opens the repository until that arrives.
