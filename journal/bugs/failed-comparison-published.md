# A pass that couldn't compare published a private repository

**Found by** a tester of the clients.

**How it showed.** The catalog was away as `spur sync --once --public` began. A private repository that had moved was then created public.

**Cause.** Having no list of the server's private commits was taken for having an empty one.

**Fix.** Without this pass's list, a repository that would start public waits.

**Tests.** `TestNothingStartsPublicInAPassThatCouldNotCompare`.

**Cost.** It is indexed a pass later.
