# Content that only a tag still had slowed other searches

**How it showed.** A review found it, before any release. With 500 matching files that a default branch had dropped and a ref had kept, the admin's search without `ref:` counted 1.7 ms of work in place of 0.008 ms, however long the shard had been left to settle.

**Cause.** Most of a tag's content was on the default branch first, and was filed as such. Without the tag it would have become dead, which calls for a sweep. With it, nothing asked for the merge that moves it to the refs' partition.

**Fix.** The audit calls for a sweep once a doc that is filed as public has no public location on a default branch. `TestContentThatOnlyARefHasCostsOtherSearchesNothing` shows it.

**Cost.** The sweep that the same change would have caused without refs. Content of private default branches still waits for the next merge of its segment, and only the admin's searches meet it meanwhile.
