# What a search's time still told of code that was never readable

The review of 688d9fc found both in the prototype of [sights](../sights.md).

## Grams that only private code has

**How it showed.** A query of 1,600 trigrams that only a private file has took 200 to 400 µs longer. That confirmed a long text that was already known.

**Cause.** A list must be opened to see that none of it is in sight, and an absent one needn't.

**Fix.** For an absent list, a request opens the bytes where a list of one block would be, and drops what it finds. We had thought that this would only blur the gap. But a gram that is rare enough to tell anything has just such a list.
On one shard, the median gap of 1,500 turns went from 420 µs to 3 and 10 µs in two runs, and for a member from 620 to 8 and 15. Two wrong guesses differed by up to 6. Through a server, 1,458 requests didn't tell.

**Test.** `TestReadsTellNothingOfGramsThatOnlyAPrivateFileHas`.

**Cost.** An absent gram takes about 0.2 µs more in each segment, and a read from disk if that page isn't cached.

## A private copy's extension

**How it showed.** With a private copy of a public file, `lang:` or `path:*.x` and many terms took about 0.1 ms longer for a right guess at the copy's extension.

**Cause.** A segment's labels were those of all of a doc's locations.

**A fix that failed.** Docs whose locations differ were checked against the caller's locations, as a request came to them. A tester of sights showed that the check was the tell, since it ran only for a right guess: 1 to 1.4 ms.
After 400,000 files were renamed, it also cost a search for their old language 492 ms.

**A half fix.** Such a doc was listed under no label, and passed for all. No guess then differed from another, but time still told that a file had some copy under another extension.

**Fix.** Labels became part of the shard's sights. A label's set has the docs that have it at a live public location, and a doc leaves it when the last of those ends.
Each private position keeps its own two labels, in 4 bytes, and a request adds the caller's docs that have the wanted one. It also adds what ended after its epoch.
Unlike the check that failed, this is done before any candidate is met, so its work follows only what the caller can read. We had expected it to need a new format, and it needed none.

**Tests.** `TestWorkTellsNothingOfAPrivateCopysExtension`, `TestWorkTellsNothingOfWhetherAPrivateCopyHasAnotherExtension`, `TestWorkTellsNothingOfAnUnreadableCopy` and `TestLabelsFollowTheEpochAndTheCaller`.

**Cost.** A search with `lang:` reads the labels of each of the caller's private files, in a pass like the one that makes their sight. A deletion now changes two labels' sets.
