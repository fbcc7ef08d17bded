# A filtered fetch from a shallow remote never ended

**How it showed.** A new test had `spur sync` fetch the history of a remote that was itself a shallow clone. After two minutes there were about 3,000 git processes, each the child of the last.

**Who found it.** `TestAnIndexedRepositoryGetsDatesFromItsNextPushOrPass`, before dates were released. The proof of a mirror's ancestors makes the same kind of fetch, and did in 5d20ddae. We didn't run that case.

**Cause.** `git fetch --filter` notes the remote as one that gives absent objects on demand. A shallow remote names its oldest commit, git 2.39 looks that up before it has it, and so starts another fetch, which does the same.

**Fix.** A filtered fetch always gives a depth, the largest if it wants all. Git then takes the oldest commit without looking it up. It costs nothing that we could see.
