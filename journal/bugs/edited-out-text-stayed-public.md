# Edited-out text stayed public

**Found by** a model that tested pushing and mirroring.

**How it showed.** A secret stayed searchable in a shared folder, and rebuilt files never returned.

**Cause.** Only absent paths of the very same folder were withdrawn.

**Fix.** The index has just the given files that are unchanged.

**Test.** `TestOldTextLeavesASharedFolderWithoutProof`.

**Cost.** Not measured.
