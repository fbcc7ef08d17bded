# Stopping all machines at once often wasn't a clean stop

**How it showed.** In 4 of 10 stops of three idle machines, the leader couldn't close the log. A recovery then needed `--accept-loss`, and a backup failed. Found by a tester of operations.

**Cause.** The followers' catalogs ended at once, and their etcd members after them, while the leader was still writing to the store.

**Fix.** A follower that is told to stop waits up to 3 s for the closing entry.

**Test.** `TestAFollowerThatIsStoppedWithTheLeaderOutlastsTheClose`.

**Cost.** A follower that is stopped alone takes 3 s longer. An etcd member on a machine with no catalog doesn't wait.
