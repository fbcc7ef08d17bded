# A stranger's listing passed for a stranger's fetch

**Found by** two models that read the code. Both cases were then reproduced with `git http-backend`.

**How it showed.** A host listed its refs to anyone, and asked for a login at the fetch. Its mirror stayed public, and got new commits. So did one whose host showed strangers a branch at an older commit.

**Cause.** The check ended with the listing, and compared only names. A 401 for its second request counted as no verdict.

**Fix.** The stranger also fetches the default branch, claiming to have it, so the pack is empty. A 401 or 403 at any request closes the mirror.
Commits are compared too. Where they differ, a second listing with the login tells a branch that has moved from a stranger's other view. For such a view, a public mirror gets nothing new.

**Tests.** `TestAHostThatListsForStrangersButRefusesTheirFetchIsClosed`, `TestAMirrorWithNoLoginClosesWhenItsFetchIsRefused` and `TestThePublicGetsNoCommitThatOnlyALoginIsShown`. The test that an idle pass fetches nothing now leaves that empty fetch out.

**Cost.** One more request in each pass for each open remote, for which the host starts `git pack-objects`.
