# `spur up` forgot where a link had led

**Found by** a model that tested [the earlier fix](up-called-stopped-repositories-fresh.md) on real processes.

**How it showed.** A deploy pointed `app/current` at the next release, and kept the last. After a restart, answers had the old text and no `stale`. If the admin had renamed the repository, that took no restart, and the new release got a second repository.

**Cause.** Where the link had led was only in memory, and the push looked only for repositories of the new folder.

**Fix.** `spur up` saves it in `links.json`. The push finds the repository that came from there, also after a rename, unless another followed path leads to that folder. The first version took a repository of any name, and a tester showed that a link which left one project for another then never had that one indexed (`TestALinkThatLeavesARepositoryOfAnotherNameGetsItsOwn`). Going by the server's own `stale` would need no file, but misses a link that is repointed while `spur up` is stopped.

**Tests.** `TestARepositoryWhoseLinkLeadsElsewhereIsStaleAfterARestart` and `TestARenamedRepositoryIsStaleWhileItsLinkLeadsElsewhere`.

**Cost.** A small file, written when a link's repository gets another folder. A link that was repointed under an earlier release is noticed only once its old folder is gone. If the new folder has a repository of its own, the link is followed into that, and the old one is left as a deleted clone's is.

**What remains.** A repository that got another name with `--repo` isn't called stale. The tester showed two more cases, which have had no attempt: the link moves again before `spur up` has seen a `spur push --repo`, or it replaces a real folder while `spur up` is stopped. `TestARepositoryIsStaleHoweverItsLinkCameToLeadElsewhere` is marked, and shows the first of those two.
