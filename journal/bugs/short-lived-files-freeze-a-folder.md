# Short-lived files stopped every push of a plain folder

**Found by** a tester of the clients.

**How it showed.** A program kept a queue in a folder of 3,000 files, with 50 new files a second. Each push gave up after 8 attempts, so `spur up` indexed no more edits.

**Cause.** A file that vanished between the listing and its reading began the push again. Only files whose content changed were allowed for.

**Fix.** A file that has vanished when it is to be hashed gets no id. Such a listing, and any that follows a disturbed push, has a commit that no other can match. Its push sends a vanished file as a deletion, which keeps the count of lines. If the folder itself has gone, the push still fails and changes nothing.

**Tests.** `TestFilesThatKeepVanishingDoNotStopAFolder`, `TestAFolderThatVanishesDuringItsPushChangesNothing`.

**Cost.** After such a push, the next always counts as a change.

**Missed at first.** The same tester had identical files vanish. The second referred to the line of the first, which had become a deletion, so the push got 422 each time. It now carries its content: `TestTheTwinOfAVanishedFileIsSentWithItsContent`.
A `.gitignore` that vanished just as it was opened was an error too, and now counts as absent. That has no test.

**A leak that it made.** Reading the fix again showed that the old failure had been a guard. `rm -rf` of a followed folder can remove its `.gitignore` first, and a push that goes on past vanished files then published what was ignored: 30 files, on a real cluster.
Failing the attempt again at such times mended only that case. It gave way to [keeping the lost rules](deleted-folder-publishes-ignored-files.md).
