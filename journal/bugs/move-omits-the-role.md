# `spur move` left `--s3-role` out of the flags that it printed

**How it showed.** A model that tested the clients found it. Machines that were started with them had no keys.

**Cause.** The printed list lacked that flag.

**Fix.** It is printed.

**Test.** `TestAMovePrintsEveryFlagThatReachesTheStore`.

**Cost.** None.
