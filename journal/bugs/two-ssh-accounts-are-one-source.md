# Two ssh accounts' repositories were one source

**Found by** the review of 688d9fc.

**How it showed.** Of `ann@host:notes.git` and `bob@host:notes.git`, the second line was dropped in silence. With the lines swapped, ann read bob's code.

**Cause.** A place left out the account, though such a path starts in the account's home folder.

**Fix.** The place keeps any account but `git` for such a path. A place that differs only in having or lacking an account is the same if it holds the commit, so earlier records, and a host's shared account beside https, go on working.

**Tests.** `TestTwoSSHAccountsAreTwoSources`, `TestAnSSHAccountKeepsWhatAnEarlierReleasePushed`.

**Cost.** One more fetch for each such repository at the upgrade.
