# A move that kept refs was two writes

**Found by** a model that checked the earlier fixes against their rules.

**How it showed.** `spur push --repo` from a project's new folder sent the files, and then the source. A failure in between left the new files under the old source.

**Cause.** A push that took a repository to another place always deleted its refs, so the client went round it.

**Fix.** A push can say `keep_refs`, and the catalog changes the files and the source in one write. Until an upgrade is finished it refuses that field. The source then moves first, with its refs, as it does when a machine is renamed. A gateway of fed33ff0 refuses both, and nothing changes.

**Tests.** `TestAMoveThatKeepsRefsIsOneWrite` and `TestATakeOverKeepsTheRefsIfItSaysSo`.

**Cost.** A field in the log, from format 6. Such a move drops the admin's links to the old source, as any other does.
