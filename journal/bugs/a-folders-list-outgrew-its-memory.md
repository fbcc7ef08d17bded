# A folder's list outgrew its memory

**How it showed.** A folder's view is admitted with 1 MiB, but 5,000 names of 4 KiB take 20 MB, several times over. The author of [the door](../one-door.md) found it by reading, while building that.

**Cause.** Only the entries were counted. Each name also kept its whole block of paths.

**Fix.** Names are copied, and the list is read and written in parts of 64 KiB of names, each with its own turn in the queue.
The first fix ended the list at 1.2 MiB of names, which broke the promise of 5,000 entries.

**Test.** `TestAFolderIsListedWholeUpToItsLimitHoweverLongItsNames`, and the longest list in `test/strain`.

**Cost.** A list of over 256 KiB has no `Content-Length`, and one that fails after that breaks its connection.
