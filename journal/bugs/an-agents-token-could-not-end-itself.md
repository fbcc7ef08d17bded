# An agent's token couldn't end itself

**Found by** a model that tested signing in.

**How it showed.** `DELETE me/tokens` with a token that was granted for `/mcp` got 401, and the token lived on.

**Cause.** The door refused such a token on every other route.

**Fix.** That one route lets it pass, and lets any token end only itself.

**Test.** `TestAnAgentsTokenCanEndItselfAndNoOther`.

**Cost.** None.
