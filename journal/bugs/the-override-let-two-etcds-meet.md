# The override let two etcd clusters meet

**Found by** repeating the test of [folders that are put back](etcd-folders-that-were-put-back-were-deleted.md) on a busy machine. It failed two runs of six.

**How it showed.** A member with its own folder back was started with `--unchecked`, while the others ran an etcd that they had founded without their disks. It started beside them, and they crashed with "need non-empty snapshot". Raft could as well have overwritten either log.

**Cause.** Only a member that could rejoin was compared with the running ones. If those had no leader just then, or one was silent, that was given as the reason to wait, and the override accepts both.

**Fix.** Whatever a member waits for, the reason includes any other that has answered with another founding. The override accepts no such reason.

**Test.** `TestTheOverrideStartsNoFolderBesideAnotherEtcdThatHasNoLeader`.

**Cost.** Before the override works, such a member must be stopped or emptied.
