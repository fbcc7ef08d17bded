# A folder's list outgrew its memory

**How it showed.** A folder's view is admitted with 1 MiB, but 5,000 names of 4 KiB take 20 MB, several times over. The author of [the door](one-door.md) found it by reading, while building that.

**Cause.** Only the entries were counted. Each name also kept its whole block of paths.

**Fix.** Names are copied, and the list ends once they take what 5,000 names of 255 bytes would. Common file systems allow no longer name.

**Test.** `TestAFolderOfVeryLongNamesIsListedOnlyInPart`.

**Cost.** None for a tree that can be checked out.
