# A list's line undid what an organisation's listing said

**Found by** a tester of mirroring.

**How it showed.** A repository was in an organisation and in a list. With an ssh line it stayed public after it left the listing, and got its private commits. And a fork at its path, which the organisation's job refused, was pushed to its readers by the list's.

**Cause.** The line knew nothing of the listing. The first was new with the fix that keeps a repository that another source still has, which skipped its hiding too.

**Fix.** A URL at a listed place takes the listing's id and visibility, and asks the host again before a new commit. Another id marks the source `formerly`, so the refusal outlasts the listing. An ssh URL under a mirrored organisation that doesn't list it counts as private, with the usual note. Hiding it from the departed record instead would have needed that record, and undone the admin's choice in each pass.

**Tests.** `TestAListsLineGivesAForkNoReaders`, `TestAnSSHLineKeepsNothingPublicThatItsOrgHasHidden`.

**Cost.** One more request to the host for such a line's new commit.
