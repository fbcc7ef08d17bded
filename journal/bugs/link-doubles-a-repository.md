# A link beside a new repository doubled it

**Found by** a tester of the clients.

**How it showed.** `src` held `api` and `current -> api`. `spur push --public src` made two repositories, and `spur push --public=false src/api` closed only one.

**Cause.** Both paths were pushed at once, so neither found the other's repository. `spur sync` knew repositories by their paths.

**Fix.** The ways to one folder are pushed in turn, links last, and each tries the others' names. `spur sync` treats a later way as it does [a nested repeat](nested-repository-reached-twice.md).
Dropping the link would have frozen the doubles that exist, so one that has its own repository is still kept in step.

**Tests.** `TestALinkBesideARepositoryDoesNotDoubleIt`, in both packages, and `TestADoubleThatALinkHasMadeIsKeptInStep`.

**Cost.** `spur push` prints the repository once for each way. A double that exists must be deleted by hand, which is an upgrade step.
