# An export that lost one repository left out others' copies of its files

**Found by** a model that checked a record of requests. No release had the bug.

**How it showed.** One repository was deleted during an export. Another, which shared five files with it, had none of its five matches.

**Cause.** A file's locations come in batches, each from the last one's end. [Dropping the lost ones](a-lost-repository-broke-an-export.md) could empty a batch, which then passed for the last.

**Fix.** A batch stays whole. Its lost locations get no name, and are stepped over.

**Test.** `TestAnExportThatLosesARepositoryKeepsOthersCopiesOfItsFiles`.

**Cost.** None.
