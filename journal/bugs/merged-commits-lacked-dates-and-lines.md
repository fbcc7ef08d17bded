# Merged commits had their merge's date, and merges within branches had no lines

**How it showed.** A model that followed the manual as a new user found a quarter of a real history dated wrongly, by up to 992 days, so `before:` missed those commits. A key that a merge within a branch added was in no patch. A commit dated at the start of 1970 had no date.

**Cause.** The contract said so, but for the last: 0 stands for an unknown date.

**Fix.** A side commit has its own date, and a side merge the lines that none of its parents has. The first second of 1970 becomes the next. A push from a whole clone puts a stored history right: see [the design](../a-patch-arrives-once.md). A model that tested these fixes found that a merge of 30 parents and a partial clone each stopped the first version.

**Test.** `TestPatchesAndEventsAreGits`, `TestAMergeInsideABranchHasTheLinesThatNoParentHas`, `TestTheLastReleasesHistoryIsPutRightWithNoNewEvent`.

**Cost.** Each stored history is sent once more, mostly by the ids of its blobs. A long one is withheld meanwhile. The lines that this adds to old commits give no event.
