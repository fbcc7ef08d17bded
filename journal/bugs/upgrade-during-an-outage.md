# An upgrade during a remote's outage left its repository private

**Found by** a tester of mirroring.

**How it showed.** 688d9fc hid a public repository while its remote answered 404. After the upgrade the remote came back unchanged, and the repository stayed private.

**Cause.** The first pass added its note to the source. That changed the version of the settings, which is taken for the admin's doing.

**Fix.** The record follows the version through that one write.

**Tests.** `TestAnOutageThatAnEarlierReleaseSawIsUndone`.

**Cost.** None.
