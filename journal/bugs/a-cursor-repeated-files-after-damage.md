# A cursor repeated files after a repository was damaged

**How it showed.** Found by a tester of searches. Ten files were in two repositories. After a first page of five, the better one was marked as damaged, and the second page had all ten.

**Cause.** A damaged repository was left out of the ranking at every snapshot, so the shared files fell to a tier past the cursor.

**Fix.** A cursor carries the log's head at its first page. Repositories that were marked after that still rank, and are only left out of the results, as with a loss of access.
Letting all damaged repositories rank would be simpler, but replicas may differ in what they kept of those. A salvage drops their locations, which [needed another fix](a-cursor-repeated-files-after-a-salvage.md).

**Test.** `TestACursorRepeatsNoFileAfterItsBestRepositoryIsDamaged`.

**Cost.** A few bytes in a cursor. A page that follows a loss reads a row for each damaged repository.
