# Valid JWTs got 401 if keys shared an id

**Found by** a model that tested sign-in.

**How it showed.** A host published an old and a new key under one id, or one key for two algorithms, or replaced a key just before its JWKS went down. Valid JWTs got 401.

**Cause.** The library's lookup returns the first key of an id. And two places looked for new keys, of which only one knew that a failed fetch proves nothing.

**Fix.** Every key of the id is tried, and one function decides when to fetch again. That library is no longer needed.

**Test.** `TestNoPublishedKeysJWTIsCalledWrong`. The other tests of keys now check a signature too.

**Cost.** While the JWKS is down, a forged JWT gets 503 in place of 401.
