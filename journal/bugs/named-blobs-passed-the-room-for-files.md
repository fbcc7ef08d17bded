# A push that named its blobs went 40 times past the room for files

**How it showed.** A push of 6 MB named one text at 20,000 paths. The tables grew to 629 MiB under a limit of 16, and everyone's pushes were refused. A model that tested the write path found it.

**Cause.** The gateway charged for the content in a line, and a line with `blob` has none.

**Fix.** Each copy is charged by its blob's size, which comes from earlier in the push or from the shard's lookup. If neither knows it, the copy pays as the largest file that its repository has had, which each commit notes. If such a guess doesn't fit, the answer is `missing_blobs`, and the push lands once its client has sent that content, with no shard up. A change of attributes with no shard to ask still pays nothing for its text. A repository from an earlier release has no such note: there each copy pays for 100 MiB. For a while the first sixteen were free, and a refusal was a 503. A model that tested it went four times past the limit that way, and the 503 lasted as long as the outage. Sizes in the tree's entries wouldn't help, since old trees have none. The first version asked for the content even where there was room, and a model that tested it found that a copied folder then got 422 while shards were down.

**Test.** `TestEveryCopyOfANamedBlobPaysForItsText`, `TestCopiesOfUnchangedFilesNeedNoShard`, `TestCopiesInARepositoryOfAnEarlierReleasePayWithNoShardUp`, `TestCopiesWhoseGuessedSizeDoesNotFitLandWithTheirContentAndNoShard`.

**Cost.** Four bytes of a gateway for each blob of a push, and a lookup for a copy of an unchanged file. With a shard down, an old repository's push of thousands of copies is sent again with content. One whose guess just fits keeps that room from others until 5 s after it is published.
