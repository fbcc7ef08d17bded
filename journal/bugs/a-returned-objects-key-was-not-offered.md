# A returned object's key wasn't offered

**Who found it.** A model, beside TypeScript's checker.

**How it showed.** A click on `size` in `makeBox().size` offered nothing, though `makeBox` returns `{ size: 1 }`.

**Cause.** An object's key is no definition for `symbol:`, and a search for every `size:` would fill the answer with unrelated options.

**Fix.** The guess begins with the keys of that name in the qualifier's declaration, or in what its value is made from. That is no proof, so the answer isn't sure.

**Test.** `TestAPropertyOfAReturnedObjectIsOffered`. **Cost.** None measured. It mostly reads files that the click had read.
