# With a Garage host down, a listing behind many deletes still failed

**How it showed.** A tester of the operator's tools stopped one of a backup's three Garage hosts, which is just when delete markers pile up. Once a page of 1,000 names took Garage too long, `spur backup` failed, and blamed the dead host.

**Cause.** [A listing asks for a smaller page](archive-listing-times-out.md) if the store answers that it has failed. But a call kept the error of the last host that it asked, and a dead host is asked last. The fence of posts wasn't raised either, since with a host down nothing is known to be absent.

**Fix.** A host's own answer outranks another's silence. The fence is raised unless its last post is found.

**Test.** `TestTheArchiveIsListedBehindMarkersWhileAHostIsDown`.

**Cost.** A store that fails all reads may be sent the fence's 120 empty objects again.
