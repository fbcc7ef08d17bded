# Old keys were reported as new

**How it showed.** Models that tested histories, faults and the page got old events again after a pull, a filter, an amend by a push token and a second `git subtree pull`, and two for each merged line. Two repositories' events shared an id once a history's number was used again, or after a restore.

**Cause.** A patch arrived whenever its location was written, and its id had a number that is given again. A shallow clone took commits behind its end for new.

**Fix.** A patch keeps its arrival and its id: see [the design](../a-patch-arrives-once.md). The id has the repository's number, the push's and the generation. A shallow clone says that it may repeat side commits, and the server passes over those that it has. Refusing such clones, as the first version did, stopped ordinary CI jobs.

**Test.** `TestPatchesAndEventsAreGits`, `TestPatches/a_patch_arrives_once`, `/a_patch_arrives_once_in_parts`, `/a_merge_repeats_no_event`, `TestAShallowCloneSendsMergesThatItCannotProveNew`, and the checker's rule `watch`.

**Cost.** Longer keys, a row for each push, and a scan of the stored tree for a shallow clone's doubtful merge.
