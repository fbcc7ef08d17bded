# A reused workspace published another project

**How it showed.** A CI workspace kept its `.git`, and fetched and checked out another project. A plain `spur push`, or `spur sync` of the folder above, gave that project to the first one's readers.

**Cause.** The proof was that git has the indexed commit. That says what a clone has seen, and nothing of what it now pushes. The fix for `--reference` had met the same cause, and patched one case of it.

| Option | Against it |
|---|---|
| Compare the remote's URL | `git fetch URL` changes no remote, and a bare repository has none |
| Require a ref that reaches the commit | The first project's branches stay in the workspace |
| Take first commits with one author and time for the same | A script makes many projects in a second |
| **Require shared history** | An orphan branch, and a clone that is fetched in place with `--depth=1`, need `--repo`. Git can't tell either from another project |

**Fix.** The commit that is pushed must share history with the indexed one, and the special case for `--reference` is gone. An amended first commit shares none, so the reflog's `commit (amend)` entries link it to its original.
A bare repository has no such entry, and needs `--repo` then. Holding the commit still finds the name of a repository that has no readers, and that push is marked as a guess.

Two more of the kind were in `spur sync`:

- It proved one `HEAD` of a folder, and then vouched for whichever the push read. It now vouches for that commit alone. This was found by reading, and no test forces the order.
- Under `--public` it asked no proof of a public folder, since it took all there for public. But `--public` passes over a clone of a private or deleted repository, and one that is nested or ignored. At a public repository's path these were published. A replacement now gets the check that a new repository gets.

**Tests.** `TestAWorkspaceThatChecksOutAnotherProjectGetsNoReaders`, `TestAFolderThatChecksOutAnotherProjectGetsNoReaders` and `TestOnlyWhatPublicWouldPublishReplacesAPublicFolder`.
`TestNoReaderGainsFromAGuess` missed it twice over: it had no such step, and its oracle had the same wrong proof. Both are mended.
