# A full audit disk was blamed on the callers

**Found by** a model that tested sign-in and the audit log.

**How it showed.** Another program filled the disk. Whoever had made 250 requests then got 429 for everything: CI couldn't push, a user couldn't end a token, and the status showed nothing.

**Cause.** [A caller's share](one-caller-filled-the-audit-log.md) is a part of what is free, and nothing was. No write was tried, so none failed.

**Fix.** Shares don't apply once under 32 KB is free, since no room is left to keep. Ending a token is never refused for a share.

**Test.** `TestAFullAuditDiskIsNotBlamedOnTheCaller`.

**Cost.** One caller may take a disk's last 32 KB. On a disk that is nearly full, busy callers still get 429.
