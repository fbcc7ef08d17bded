# A watch passed over matches in silence

**How it showed.** Models that tested histories and read the manual's limits lost events in five ways: a watch was made during an import, a branch was empty for one pass, a repository was renamed, over 100 histories were withheld, and one tag couldn't be pushed.

**Cause.** A watch began at one epoch for all histories. A cursor kept places only for the first 100 that an answer names. `repo:` went by the name alone. Clients pushed the history only after all refs had landed.

**Fix.** A new watch starts each unfinished import at its first part. A cursor keeps a place for every withheld history with unread patches, and past 250 the page is refused. A free name stands for the repository that was renamed from it. The history is pushed whatever became of the refs. `spur watch add` gives the hints that a search would.

**Test.** `TestPatches/a_watch_made_during_an_import`, `/a_watch_outlasts_an_empty_branch`, `/a_watch_of_many_withheld`, `/a_watch_has_new_patches`, and `TestARefThatFailsDoesNotHoldUpTheHistory`.

**Cost.** Making a watch takes a search's call to the catalog. Over 250 such histories stop a follower, with an error, until they are pushed or turned off.
