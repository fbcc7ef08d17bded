# One owner's backlog refused another's large push

**How it showed.** A model found it by reading, from the journal's caveat that a light pusher may be refused beside a flood.

**Cause.** Places, turns and memory are shared out by token and owner. The bound on the backlog was one for all, and an import keeps it full.

**Fix.** An owner with little pending has twice the bound. A flood over dozens of owners can fill that too.

**Test.** `TestAnotherOwnersBacklogRefusesNoLargePush`, `TestALargeBacklogIsToldApartByOwner`.

**Cost.** The backlog can be twice as large. While it is over 1 GiB, reading a repository goes through the pending pushes.
