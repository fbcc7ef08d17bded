# A push token could guess at a push without end

**Found by** the model that made [the first fix for guesses](push-token-confirms-guesses.md).

**How it showed.** If the last push had one file, each repeat of its commit tested one guess at that file, and changed nothing. Nothing bounded their number.

**Cause.** A true repeat must get 200, and other files under that commit must not.

**Fix.** A gateway counts such tokens' wrong repeats of each push. After 20, a right one and a wrong one both get 409, which has a client read the acknowledged commit.
The first 20 [can't be hidden](../leaks-that-remain.md#a-push-token-confirms-a-guess-at-a-whole-push). A token can get 20 more guesses at the whole tree by a push of its own, but everyone sees that commit.

**Test.** `TestAPushTokenGetsOnlyAFewGuessesAtAPush`.

**Cost.** After 20 wrong repeats, an honest retry of that commit by such a token gets 409 too. Each gateway counts by itself, until it restarts.
