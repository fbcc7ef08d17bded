# What a search's time still tells of code that was never readable

Both are open. The review of 688d9fc found them in the prototype of [sights](sights.md).

| How it shows | Cause | What would fix it | Test, which is expected to fail |
|---|---|---|---|
| A query of 1,600 trigrams that only a private file has takes 200 to 400 µs longer. That confirms a long text that is already known, in some hundreds of requests | A list must be opened to see that none of it is in sight, and an absent one needn't | Keeping private code in segments and indexes of paths of its own. That needs a new format of runs, and serves strangers only | `TestReadsTellNothingOfGramsThatOnlyAPrivateFileHas` |
| A private copy of a public file lends it its extension and language, which is worth about 0.1 ms in one shard | A segment's labels are those of all of a doc's locations | Labels for each sight, found from its own locations | `TestWorkTellsNothingOfAPrivateCopysExtension` |

Neither fix was tried. Opening some other list for each absent one would only blur the first.
