# A remote that was added before sharing was taken for a fork's

**How it showed.** A second reader indexed a new repository, added its `origin`, pushed it again and shared it. The next commit was refused as a fork's.

**Cause.** The server's note of the remote changed only along with the files, so it still said that there was none.

**Fix.** While only the admin can read a repository, a push from the very same folder records its first remote.

**Test.** `TestARemoteThatWasAddedBeforeSharingIsTheOrigin`.

**Cost.** None. A repository that gains a remote after its last private push still needs `--repo` once, since nothing shows whether that came before the sharing.
