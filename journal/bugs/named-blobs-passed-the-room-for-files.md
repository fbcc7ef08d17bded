# A push that named its blobs went 40 times past the room for files

**How it showed.** A push of 6 MB named one text at 20,000 paths. The tables grew to 629 MiB under a limit of 16, and everyone's pushes were refused. A model that tested the write path found it.

**Cause.** The gateway charged for the content in a line, and a line with `blob` has none.

**Fix.** Each copy is charged by its blob's size, which comes from earlier in the push or from the shard's lookup. If neither knows it, the copy pays as the largest file that its repository has had, which each commit notes. A refusal that rests on such a guess is a 503. A change of attributes with no shard to ask still pays nothing for its text. A repository from an earlier release has no such note: there a blob's first sixteen new paths in a push are free, and the rest pay for 100 MiB. A model that tested it showed that this rule errs both ways. Sizes in the tree's entries would end that, at the cost of a new format. The first version asked for the content instead, and a model that tested it found that a copied folder then got 422 while shards were down.

**Test.** `TestEveryCopyOfANamedBlobPaysForItsText`, `TestCopiesOfUnchangedFilesNeedNoShard`.

**Cost.** Four bytes of a gateway for each blob of a push, and a lookup for a copy of an unchanged file.
