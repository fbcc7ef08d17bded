# `spur up` kept a commit that its origin had dropped

**How it showed.** A second reader found it in the code, and a test confirmed it. A commit landed, and the origin went away before the refs were pushed. The origin then dropped that commit, and readers kept it for as long as the clone did.

**Cause.** `spur up` keeps a commit that someone else has pushed with `--repo`, and knows it as one that it didn't push itself. It remembered only the pushes that had succeeded whole.

**Fix.** It notes the commit before sending it.

**Test.** `TestACommitWhosePushHasFailedLaterDoesNotPassForANamedOne`.

**Cost.** None.
