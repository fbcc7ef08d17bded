# Refs that a clone lacked looked fresh

**Found by** a model that tested the earlier fixes.

**How it showed.** A fresh or shallow clone rightly kept the indexed refs that it never had. But when `origin` moved or deleted one, the push still succeeded, and no answer said `stale`.

**Cause.** Nothing compared such a ref with anything.

**Fix.** It is compared with the fetched branch, and then with what `origin` lists. One that differs fails the push, as a refused ref does, so `sync` and `up` call the repository stale. It isn't deleted, since another clone may have pushed it.
To fail for every such ref would fail each shallow clone in CI. So a tag whose `origin` can't be asked is only named.

**Test.** `TestARefThatACloneLacksIsStaleOnceItsRemoteChangesIt`.

**Cost.** One listing of the remote for each such push or pass.
