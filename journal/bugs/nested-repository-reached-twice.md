# A nested repository that was also reached in another way stayed private, or was indexed twice

**Found by** a tester of the fixes to pushing. It came with [the indexing of nested repositories](nested-repositories-are-left-out.md).

**How it showed.** `--public` didn't apply to one whose own path was given to `spur sync`, or whose folder was given to `spur push`, after the folder above. One to which a link led got two repositories.
And where a work tree had lost its `.git`, the linked work trees and hidden repositories in it were left out with no notice.

**Cause.** Of two findings of one path the first was kept, and a link has another path. A former repository was searched by the rules of a work tree, though it has no submodules, and the notice asked git about it.

**Fix.** A repository counts as nested only if nothing else reaches it. Linked work trees in a former repository are pushed, private, and the notice reads all of its folders.
Simply dropping the nested finding froze the repository that `spur sync` already had of it when a link appeared. So that one is still followed, beside the link's.

**Tests.** `TestANestedRepositoryThatIsReachedInAnotherWayIsPushedOnceAndNotAsNested`, `TestANestedRepositoryKeepsItsNameWhenALinkAppears`, `TestANestedRepositoryWhosePathIsGivenStartsPublic`, `TestALinkToANestedRepositoryNeitherDoublesNorFreezesIt`, `TestNothingInAFormerRepositoryGoesUnnoticed`.

**Cost.** None.

**Missed at first.** A tester of the fixes to pushing linked to a nested repository that held another, which was then nested on both ways, and pushed twice. The first way now stands for it: `TestALinkToANestedRepositoryDoublesNoneInsideIt`.
