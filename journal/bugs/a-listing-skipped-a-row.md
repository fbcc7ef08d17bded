# A listing skipped a row when another left between its pages

**How it showed.** A model removed one of 150 rows from a mock of GitHub between two pages. Row 101 was lost, with no error. In the list of members who lack a second factor, that lets a member who is locked out read until the next pass.

**Cause.** Numbered pages shift when a row leaves. The check for that was the total, and GitHub gives none. Writing the test showed that a total is no proof either: one row leaves, a new one comes last, the total stays, and row 101 is lost again.

**Fix.** A listing of several numbered pages counts only once it has every row of the reading before it, within five readings. Pages by key, as GitLab's users have, can't shift and are read once.
Reading only the page before each boundary again would cost as many requests. Reading the pages backwards survives a row that leaves, but not one that is inserted.
The repositories of GitHub's organisations and GitLab's groups had a second loop over pages, with no check at all. It is deleted. Each pass lists them anyway, so the last pass's reading stands for the first one.

**Test.** `TestAListingSkipsNoRowWhenAnotherLeavesBetweenItsPages`, `TestAnOrganisationsPagesAreReadOnceAPassWhileNoRepositoryLeaves`.

**Cost.** A pass of permissions reads each listing of several numbered pages twice. A pass of repositories does so only at its start, and after one has left.
