# A cleaned clone published the key that was cleaned out

**How it showed.** A model that audited the stated limits took a key out of a clone of a private origin, and ran `spur push --public`. Strangers found the key.

**Cause.** Readers got the commit that the origin listed, whatever the clone had.

**Fix.** [Readers get only the checked-out commit](../evidence-for-readers.md), once the origin has it too. If the indexed commit wasn't the origin's, no earlier one replaces it without `--repo`.

**Cost.** A clone that nobody pulls falls behind its origin.

**Tests.** `TestACleanedCloneNeverGivesWhatItTookOut`, `TestReadersGetNoCommitThatTheCloneHasNotCheckedOut`, `TestPublicOpensOnlyWhatOriginHasToo`.
