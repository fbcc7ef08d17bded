# A rename misled clicks

**Found by** a model that tested a record of requests.

**How it showed.** A click gave another ref's definition, or 410.

**Cause.** It searched an older epoch by the newest name.

**Fix.** It tells the catalog each name's id. It wasn't timed.

**Tests.** `TestARenameChangesNoClick`.
