# A grant shared a private clone's unpushed commits

**How it showed.** The manual stated it, and the README listed it. A private clone's repository has `HEAD` and the local branches. `spur repo set --readers` then opened those, and their history, until the next push replaced them with [what the origin lists](../readers-get-what-origin-lists.md).

**Cause.** The rule for readers was applied to pushes, and nothing remembered that an earlier push hadn't met it.

| Option | Outcome |
|---|---|
| Refuse the grant | Five lines. But a private push never asks its origin, so every grant to every clone would be refused, through the API too |
| Ask the origin at each private push, and mark only what it lacks | `spur up ~/src` would call every host for code that no one else reads, and CI would need a login |
| Mark only what no tracking ref contains | That is a trace. After `git remote set-url` and a fetch, it holds a fork's commits |
| An embargo until the next push | An embargo holds the snapshot horizon back, and this one might never end |
| Reuse `guess` | A plain folder's push is a guess too, and no later push could confirm it |
| **Take the grant, and keep its readers out of the access word** | Chosen |

**Fix.** A clone's push that didn't ask its origin says `unconfirmed`, which marks the repository in the same entry. Only one without readers can be marked, so that changes no word, and a team's new member needs no rule.
A push that readers could have had checks the indexed refs against its source, and then confirms its commit. That adds the readers with the usual embargo. So do a push by name, a sync's pass and the admin's trust.

At first a push by name confirmed every indexed ref that the clone still had. So `spur push --repo`, which is said to give readers `HEAD`, also opened an unpushed branch that an earlier push had selected.
[An independent check](../checking-shared-masks-and-unconfirmed-clones.md) found that. Such a push now vouches only for the refs that its own globs select, unless it has `--public`.
It also found that `spur up` makes its first pushes before it has finished its upgrade, so those left no mark. A follower now pushes again when it sees that one is missing, within 30 s.

**Tests.** `TestAGrantSharesNoUnpushedCommit`, `TestAPushByNameSharesNoBranchThatItDoesNotSelect`, `TestAFollowerMarksAPrivateCloneWhoseLastPushLeftNoMark`, `TestReadersOfAPrivateCloneAreLetInByWhateverVouchesForIt` and `TestAnUnconfirmedRepositoryGainsItsReadersWhenItIsConfirmed`.

**Cost.** After a grant, a clone's readers wait for one push, even if `origin` had all its commits. `spur up` and a sync make it by themselves. A commit that an earlier release pushed is marked only by the first push after the upgrade is finished.
