# A branch's name changed where a click led

**Found by** a model that tested refs.

**How it showed.** After `using Cart;`, `Item` was `Cart.Item` on the default branch, and another namespace's on `feature/cart`, at the same commit.

**Cause.** Imports were matched against the repository's long name, which has the ref in it.

**Fix.** They are matched without it, in all three places.

**Test.** `TestTheNameOfARefFitsNoImport`.

**Cost.** None.
