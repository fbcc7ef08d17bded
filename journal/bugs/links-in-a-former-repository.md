# Links in a work tree that had lost its `.git` hung the push

**Found by** a tester of the fixes to pushing.

**How it showed.** The work tree had two links to its own root, as npm makes. `spur push` of the folder above printed nothing and pushed nothing.

**Cause.** The search for repositories inside it followed each link, found the same former repository, and searched that again, 40 links deep.

**Fix.** Links in a former repository aren't followed, as they aren't in a work tree.

**Tests.** `TestLinksInAFormerRepositoryAreNotFollowed`.

**Cost.** None.
