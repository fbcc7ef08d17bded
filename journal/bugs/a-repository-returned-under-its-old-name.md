# A deleted repository returned under its old name, and `--exclude` went by that

**How it showed.** A model that tested syncs and clones let a repository leave, and come back at another path. It was added under its old name for good. One that was renamed out of an exclusion was never added, and one that was renamed into it was.

**Cause.** The remembered name went before the listed one, though the server no longer had a repository to rename.

**Fix.** A listed repository that the server lacks takes the name that its host gives it now.

**Cost.** A name that the admin gave it doesn't outlast its deletion.

**Tests.** `TestADeletedRepositoryReturnsUnderItsNewName`, `TestAnExclusionGoesByTheNameThatADeletedRepositoryHasNow`.
