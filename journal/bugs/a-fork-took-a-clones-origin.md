# A fork took the URL of a clone's origin, and reached its readers

**How it showed.** A model that audited the stated limits moved a private fork to the URL of a shared clone's origin. A plain push gave readers the fork's commit.

**Cause.** Only mirrors asked the host for an id.

**Fix.** [The catalog stores the origin's id](../evidence-for-readers.md), and an origin with another id vouches for nothing until `--repo`.

**Cost.** One request to the host's API before a commit is vouched for. An origin that is reached by ssh has no id, so there only the user's own pull is in the way.

**Tests.** `TestAForkAtAClonesOriginVouchesForNothingThoughItIsPulled`.
