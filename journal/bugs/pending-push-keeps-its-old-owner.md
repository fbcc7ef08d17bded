# A large pending push was filed under its repository's old owner

**How it showed.** A push of 6,000 files to a private repository stayed pending while that was renamed to another owner, and two snapshot ages later lost a reader.
Once it was published, `org:` found its files under the old owner and not under the new, in complete answers. A tester of the core promises found it.

**Cause.** A large push's runs are built when it is staged, and were published as they were if the access word hadn't changed. A private word is only a reader list's id,
and the catalog had freed that id and given it to the new owner's list.

**Fix.** A shard compares the owner as well as the word, when it publishes a push and when access changes.

**Test.** `TestAPushIsFiledUnderTheOwnerThatItsReaderListHasWhenItIsPublished`.

**Cost.** None.
