# The word prototype gave a Go definition a wrong owner

**How it showed.** Found by the review of 688d9fc. After a body with `m.prototype`, `symbol:kit.Reset` found nothing, and `symbol:m.Reset` found it.

**Cause.** JavaScript's rule for `Cart.prototype.total` ran in every language.

**Fix.** Both halves of the rule are for JavaScript alone. Owners are read during a search, so nothing stored changes.

**Test.** `TestOwners`.

**Cost.** None.
