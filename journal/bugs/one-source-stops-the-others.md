# One source's trouble stopped the others

**How it showed.** With two organisations, one of which listed nothing, a repository that was deleted from the other stayed searchable. If one answered 404 at the start, nothing was mirrored at all.

**Cause.** The sources were listed, and their departures judged, as one. The same held for a list that was absent, empty or had a bad line, for a damaged record, and for `--max-delete`.

**Fix.** Each source keeps its own last listing and error, and is judged alone. The command exits only if none can be read.

That opened a new way to lose data: a repository that had moved from one list to another keeps its record under the first, which would have deleted it while the second failed.
So a repository belongs to the source that last checked it, as the server remembers.

**Tests.** `TestEachSourceIsJudgedAlone`, `TestWhatHasMovedToAListThatFailsIsKept` and `TestAnEmptyOrAbsentOrgHoldsBackNoOtherSource`.

**Cost.** A mistyped source no longer stops the command if another works. The status names it.
