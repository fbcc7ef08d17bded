# A replica was dropped though it alone had a pending push

**Found by** a tester of the promises.

**How it showed.** One machine had staged a pending push, and stopped. A bit of the bundle went bad. After `--rebuild-after`, here 5 s, the machine left the map. It came back before the loss was logged, and removed its folder, so the repository stayed damaged. With 20 s or more the loss was logged first, and it healed.

**Cause.** The leader dropped a replica once those that stay were current, though they might be failing to stage a push.

**Fix.** It drops none while one that stays reports such a failure. That ends when the push is staged or given up, and after a loss a process keeps its folder's content. Waiting for pushes that are merely under way would stop every move under load, so a drop can still come before the first attempt of both replicas has failed. [A later fix](a-replica-moved-before-the-next-had-tried-a-push.md) keeps the folder then.

**Tests.** `TestNoReplicaIsDroppedWhileThoseThatStayCannotReadAPush`, and the tester's script.

**Cost.** A drain doesn't end while a replica that is to stay fails to stage a push, as with a full disk.
