# A shared repository that gained its first remote was refused

**How it showed.** A second reader shared a repository that had no remote, added one, and ran `git push`. `spur push` then asked for `--repo`, and so did a hook.

**Cause.** The server had noted the folder, and the clone now gave its remote's note. Nothing shows whether the remote came before the sharing, in which case readers should get what it lists, or after, in which case they should get `HEAD`.

**Fix.** Readers get a commit once both are at it, and until then the repository is stale. The server notes the folder and the remote together, so that neither can be exchanged. The remote must be named `origin`: without that, the random histories of folders had a fork added as a remote, checked out and published. Two simpler ways leak: to adopt the remote gives readers a private project that it may hold, and the merge base of the two can be an old commit with a secret that was since removed.

**Test.** `TestASharedRepositoryThatGainsItsFirstRemoteIsFollowed`, `TestALateRemoteMayNotChange`, `TestRefsMoveOnlyWhereACloneAndItsLateRemoteAgree`.

**Cost.** Others' commits reach readers only after `git pull`. One push with `--repo` makes it an ordinary clone.
