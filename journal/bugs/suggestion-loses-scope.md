# A suggestion lost its scope

**Found by** the review of 688d9fc.

**How it showed.** For a pasted frame followed at once by `repo:acme/shop`, the sure suggestion was `symbol:Cart.totalrepo:acme/shop`.

**Cause.** The frame ended with a group's parenthesis, which needs no space after it. Its replacement does.

**Fix.** The replacement gets one.

**Tests.** `TestASuggestionKeepsAScopeThatTouchesThePassage`.

**Cost.** None.
