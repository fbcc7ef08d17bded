# A new key with the old one's id got 401

**Found by** a model that tested sign-in.

**How it showed.** An issuer replaced its only key, which had no `kid` or always the same. Its valid JWTs got 401 until the next regular fetch, up to a minute later.

**Cause.** Only an unknown id brought a fetch forward.

**Fix.** A signature that fails does so too, under the same limit of one fetch a second.

**Test.** `TestANewKeyUnderTheOldOnesIDWorksAtOnce`.

**Cost.** A forged JWT may wait up to two seconds for its 401, as one with an unknown id does.
