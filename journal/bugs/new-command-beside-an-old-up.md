# A new command beside an older `spur up` said "missing address"

**Found by** a tester of the web page.

**How it showed.** After the program was replaced, and before `spur up` was started again, every command failed with `dial tcp: missing address`.

**Cause.** The note of a running cluster now holds its address, so that the admin token goes nowhere else. An earlier release's has none.

**Fix.** The command says that the cluster is of an earlier release, and to start it again. It sends nothing.

**Tests.** `TestAnEarlierReleasesUpIsRefusedClearly`.

**Cost.** None.
