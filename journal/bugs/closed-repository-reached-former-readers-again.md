# A closed repository reached its former readers in two more ways

**Found by** a model that attacked the order of narrowing, fetching and granting, on a real Gitea.

**How it showed.** A commit made after a closing reached an organisation's members while their listing got 502. And a new repository that was closed during its first survey was given to every employee.

**Cause.** A pass in doubt spared a team, and still released the commits that waited for its removal. A repository with no copied reader yet held nothing back, so its push counted as the fetch that an outdated grant waited for.

**Fix.** A repository that keeps a spared team which the survey doesn't give it counts as not surveyed. Jobs note what the host says before each push, and a pass grants nothing on a repository that was narrower than its survey says.

**Test.** `TestAPassThatSparesAFormerReaderReleasesNoCommit`, `TestASurveyFromBeforeAClosingGrantsNoLaterCommit`.

**Cost.** Such commits and grants wait for one more pass.
