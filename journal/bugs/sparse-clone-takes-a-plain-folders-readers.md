# A sparse clone, or a `.git` that was moved in, took a plain folder's readers

**Found by** a tester of the clients. 688d9fc did the same, and [the earlier fix](git-repository-took-a-plain-folders-readers.md) missed it.

**How it showed.** A sparse clone of a private repository took a public folder's path, and its 100 files were published. So they were under `spur up`, with no command typed, when another clone's `.git` was moved into the folder.

**Cause.** The proof sampled the files on the disk, but a push sends `HEAD`.

**Fix.** A sample of `HEAD` must pass too. The disk's sample stays, so nothing passes that was refused before.
If the disk is exactly what the server has, `HEAD` is compared with the disk, so `git init` in an unchanged folder still works with a token that can only push.

**Tests.** `TestACloneIsComparedWithAPlainFolderByWhatItWouldSend`, `TestAnUnchangedFolderIsFollowedIntoGitByATokenThatCanOnlyPush`.

**Cost.** A listing of `HEAD` and up to 16 more requests, when a folder becomes a git repository. A first commit that is mostly of files that were ignored needs `--repo` once.
