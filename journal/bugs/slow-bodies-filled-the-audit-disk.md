# Requests that began together filled the audit disk

**Found by** a model that attacked [the fix for refusals](refusals-filled-the-audit-disk.md).

**How it showed.** One caller began 3,000 searches, and only then sent their bodies. Their lines filled 64 MB.

**Cause.** The share was checked only at the door.

**Fix.** It is checked again just before the line is written.

**Test.** `TestARequestThatPassedTheDoorBeforeItsShareWasTakenGetsNoLine`.

**Cost.** A second `statfs` for each request of a busy caller.
