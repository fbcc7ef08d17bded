# `spur up` called some stopped repositories fresh

**Found by** a model that tested `spur up` on real processes.

**How it showed.** In three cases, answers had no `stale` for a repository that was no longer followed.

| Case | Cause | Fix |
|---|---|---|
| Its path was a link, which a deploy pointed at another release | The refusal of the new folder passed for a sign that another source keeps it fresh | The follower remembers where the link led. After a restart, it goes by whether that folder is gone |
| The admin had renamed it, and then its path went away | Only a push learned the new name | Each comparison with the server does |
| Over 250 had stopped | One report held no more | It sends several |

**Tests.** `TestARepositoryIsStaleWhileItsLinkLeadsElsewhere`, `TestARenamedRepositoryIsStaleWhileItsPathIsAway` and `TestMoreRepositoriesAreStaleThanOneReportHolds`.

**Cost.** None. The link's new folder is still another source, so the old files stay until it is pushed with `--repo`.
A tester showed that it was [fresh again after a rename or a restart](a-repointed-link-was-forgotten.md).
