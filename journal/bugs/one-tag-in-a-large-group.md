# One tag in a large group was too many refs

**Found by** a model that tested the catalog at size.

**How it showed.** `ref:v1 repo:acme/*` got `too_many_refs` for 50,000 repositories, though the cluster had one tag. So did `ref:HEAD`.

**Cause.** Two rows were read for each member of a group, and that work was taken for too many refs.

**Fix.** Past 16,000 members, a group's refs are found through the index of branches, as an owner's are. Its other default branches are chosen without a row.

**Test.** `TestRefsAreChosenInALargeGroupWithoutReadingEachMember`.

**Cost.** Such a query also passes over its owners' other repositories that have refs, or a default branch of the wanted name.
