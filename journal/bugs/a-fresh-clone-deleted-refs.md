# A fresh clone deleted refs that it never had

**Found by** the random histories of `gitpush`, and a model that attacked the earlier fixes.

**How it showed.** A new clone of the same remote deleted indexed branches and tags that the remote still had, and succeeded. So did a clone with tags but no branch, and a whole one after all that was indexed had been rewritten.

**Cause.** Lacking a ref passed for having lost it, unless the clone was shallow and lacked the commit too.

**Fix.** A ref stays, and is named, if `origin` has it or the clone wasn't given its kind, unless the reflog shows that it was here (`gitpush.Unseen`). The other two cases change nothing, and ask for a flag.

**Tests.** `TestAFreshCloneDeletesNoRefThatItNeverHad`, `TestAFreshCloneOfARewrittenProjectDropsNoRefUnasked` and `TestRefsGoAsOtherCodeComes`.

**Cost.** A job that always clones shallowly deletes no ref. Use `spur repo delete`, or a sync.
