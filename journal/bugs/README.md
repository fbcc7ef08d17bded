# Bugs

Each page tells of one bug: how it showed, its cause, the fix, its test and what the fix cost.
A page describes the code of its time. [The decisions](../README.md) say which designs are current.

## Since b65a846a

- [An import unseated the catalogs' leader](an-import-unseated-the-leader.md)
- [A gateway that had just started believed a drill's catalog](a-starting-gateway-believed-a-drills-catalog.md)
- [A script's numbered pages mixed commits, or got 410 for an hour](numbered-pages-of-scripts.md)
- [A failing part kept a removed person, or cost other organisations](failing-parts-cost-other-organisations.md)
- [The rules on evidence had gaps](the-rules-on-evidence-had-gaps.md)
- [An old record kept a URL from being mirrored](an-old-record-kept-a-url-from-its-mirror.md)
- [A push by name published a branch that its clone had only fetched](a-named-push-published-a-fetched-ref.md)
- [A hook brought back a purged ref that it didn't push](a-hook-brought-back-a-purged-ref.md)
- [A burst of pushes took all the room](a-burst-took-all-the-room.md)
- [A commit that `--repo` pushed outlasted its purge, and a cleaned tag went back](a-named-commit-outlasted-its-purge.md)
- [An origin that closed later passed as closed from the start](a-closed-origin-passed-as-closed-from-the-start.md)
- [A silent web server closed a clone, published a hidden branch, and kept a purged secret](a-silent-web-server-decided-for-a-clone.md)
- [A trusted clone of one branch kept a purged secret](a-trusted-clone-of-a-part-kept-a-purged-secret.md)
- [One failed call to the host's API opened a trusted mirror's known fork](a-failed-call-opened-a-known-fork.md)
- [A lost commit returned at old snapshots once it was replaced](a-lost-commit-returned-at-old-snapshots.md)
- [One installation's rate limit stopped a whole host's listing](one-installation-stopped-a-hosts-listing.md)
- [Fetches that had waited for removals spent the rate limit's reserve](held-fetches-spent-the-reserve.md)
- [A work tree in which git hung stopped `spur push` and a sync](a-hung-work-tree-stopped-a-push.md)
- [A monorepo's queue got other owners' pushes refused](a-monorepos-queue-held-back-other-owners.md)
- [etcd's folders were deleted when they were put back](etcd-folders-that-were-put-back-were-deleted.md)
- [The override let two etcd clusters meet](the-override-let-two-etcds-meet.md)
- [A deletion ignored its body, and deleted everything](a-deletion-ignored-its-body.md)
- [A follower vouched for a backup that had lost its objects](a-follower-vouched-for-an-emptied-backup.md)
- [A follower ended for good, blocked a restore, hid a good state, or left a false alarm](a-follower-spoilt-recoveries.md)
- [A recovery counted an old note, or waited for no host](a-recovery-counted-an-old-note.md)
- [The status showed no repair while an adopted store lacked everything](an-adopted-store-showed-no-repair.md)
- [A drill's machine stopped the real cluster, and a drill's catalog took it over](a-drill-stopped-or-took-over-the-cluster.md)
- [Pods that swapped addresses stayed out of reach](pods-that-swapped-addresses-stayed-out-of-reach.md)
- [A batch of restarts stopped both replicas of a shard, or two members of etcd](a-batch-stopped-both-replicas.md)
- [A restart skipped hosts and reported success, or couldn't begin](a-restart-skipped-hosts-or-none.md)
- [A replaced or emptied member of etcd never joined](an-etcd-member-never-joined.md)
- [One stray member of etcd stopped the cluster](a-stray-etcd-member-stopped-the-cluster.md)
- [A pod stayed pending while a zone was down, or after pods were removed](pods-stayed-pending.md)
- [A host that was given up went on answering, and old disks revived tokens](a-given-up-host-and-old-disks.md)
- [A recovery kept a copy's writes, or lost a returning host's](a-recovery-kept-the-wrong-writes.md)
- [A backup's disk that had filled once stayed full](a-full-backup-stayed-full.md)
- [Disks that hung held requests without end, and their replicas were never rebuilt](disks-that-hung-held-everything.md)
- [An endpoint with an empty bucket kept a catalog from starting](an-empty-endpoint-stopped-a-catalog.md)
- [One key of an unknown curve stopped all sign-ins](an-odd-key-stopped-all-sign-ins.md)
- [A GitLab member who awaited approval could read, if they were renamed during a pass](a-renamed-member-skipped-the-waiting-list.md)
- [A team that kept failing cost its members their tokens](a-failing-team-deleted-tokens.md)
- [A deleted repository returned under its old name, and `--exclude` went by that](a-repository-returned-under-its-old-name.md)
- [After a loss of `--data`, a repository that had left its list was never stale](lost-records-ended-an-orphans-staleness.md)
- [At a large Gitea, a deleted tag stayed searchable](a-large-giteas-deleted-tag-stayed.md)
- [`--public` opened a listed fork of a repository that the admin had closed](public-opened-a-listed-fork.md)
- [GitHub's limit on a query's cost ended every pass of permissions](a-costly-query-ended-every-survey.md)
- [A transfer between two syncs' organisations deleted the repository](a-transfer-between-syncs-deleted.md)
- [A second sync gave a closed repository's new commits to its old readers](a-second-sync-gave-old-readers-new-commits.md)
- [An agent's token couldn't end itself](an-agents-token-could-not-end-itself.md)
- [A principal's reader lists might never be kept](reader-lists-were-never-kept.md)
- [A suggestion broke a glob that had a space](a-suggestion-broke-a-glob.md)
- [Editors opened the wrong line or column](editors-opened-the-wrong-place.md)
- [`spur access explain` said that a waiting reader can read](explain-said-that-a-waiting-reader-reads.md)
- [A treeless clone's push called its origin once for each commit](a-treeless-clone-fetched-each-tree.md)
- [A clone that was behind its origin got no history and no dates](a-clone-behind-its-origin-got-no-history.md)
- [A push deleted a ref that the origin only hid](a-hidden-ref-was-deleted.md)
- [A push from a branch's checkout deleted that branch for good](a-checked-out-branch-dropped-out.md)
- [An older `spur` dropped a source's trust, failed for good, or opened nothing](older-clients-dropped-trust-or-failed-silently.md)
- [A mirror that waited kept what its host had purged](a-waiting-mirror-kept-a-purged-secret.md)
- [After a shallow clone's push, a purged secret stayed readable](a-shallow-push-kept-a-purged-secret.md)
- [After `git remote set-url`, a clone was called up to date](a-clone-with-another-origin-was-up-to-date.md)
- [With a push token, a purged secret stayed readable](a-push-token-kept-a-purged-secret.md)
- [Unpushed commits that an older release had indexed reached a later reader](an-older-releases-unpushed-commits-were-shared.md)
- [A clone that a list named gave a later reader its unpushed commits](a-listed-clone-shared-unpushed-commits.md)
- [A later reader got the fork that a private mirror had followed](a-later-reader-got-a-private-mirrors-fork.md)
- [A fork took the URL of a clone's origin, and reached its readers](a-fork-took-a-clones-origin.md)
- [With `GIT_CONFIG` exported, a push published another clone's code](git-config-led-a-push-to-another-origin.md)
- [A sync undid a hook's push, and a purged secret came back](a-sync-undid-a-hooks-push.md)
- [In a host's folder, a fork's readers got the parent's code](a-hosts-fork-got-its-parents-code.md)
- [A public clone went on publishing an origin that had turned private](a-public-clone-published-a-closed-origin.md)
- [A cleaned clone published the key that was cleaned out](a-cleaned-clone-published-its-origin.md)
- [Changes of a large repository's readers filled the disks for good](changes-of-readers-filled-the-disks.md)
- [On full disks, a deletion made a shard missing](a-deletion-on-full-disks-stopped-a-shard.md)
- [No quota bound while a twin was down](no-quota-bound-while-a-twin-was-down.md)
- [One push of tiny files passed its quota](tiny-files-passed-a-quota.md)
- [A replica without room never returned](a-replica-without-room-never-returned.md)
- [A replica on a full disk took memory without bound](a-full-disk-took-memory-without-bound.md)
- [Past 500 waits, a retirement was undone by the next wait](retired-waits-came-back.md)
- [Refusals told a push token what was stored](refusals-told-a-push-token-what-was-stored.md)
- [A machine without room was given replicas without end](a-machine-without-room-got-replicas.md)
- [An upgrade stalled with the free space that it asked for](an-upgrade-stalled-for-room.md)
- [A twin on a stalled disk kept shards missing](a-stalled-twin-kept-shards-missing.md)
- [The room was overstated on shared and skewed disks](the-room-was-overstated-on-shared-and-skewed-disks.md)
- [Folders that were set aside took a restore's room](set-aside-took-a-restores-room.md)
- [A split took the room that quotas go by](a-split-took-the-quotas-room.md)
- [A slower share put a disabled account back on the roster](a-slower-share-undid-the-roster.md)
- [Removals waited for a rate limit that was kept for them](removals-waited-for-the-rate-limit.md)
- [Passes that kept failing used up the host's rate limit](failing-passes-used-up-the-rate-limit.md)
- [One organisation that suspended the App locked all users out](one-organisation-locked-all-out.md)
- [The page's own buttons wrote queries that fail](the-pages-buttons-wrote-queries-that-fail.md)
- [A view of a replaced commit didn't say so](old-views-did-not-say-so.md)
- [The page listed one commit's files beside another's text](the-page-listed-another-commits-files.md)
- [A count of lines held all of a file's matches](counting-lines-held-a-whole-file.md)
- [A mistyped `repo:` walked all of its caller's reader lists](a-typo-walked-all-reader-lists.md)
- [A refiling withheld a huge repository from a reader who could read all along](refiling-withheld-from-an-old-reader.md)
- [A search's time told how many more files a colleague reads](time-told-how-much-a-colleague-reads.md)
- [A topic of one repository was refused as too broad](a-rare-topic-was-too-broad.md)
- [After a huge force-push, a reader's every search gave nothing](force-push-stopped-its-readers-searches.md)
- [After a second without reports, the status showed no shard and no content](status-showed-no-shard-after-a-stall.md)
- [With many gateways, an overload made most searches late](many-gateways-missed-an-overload.md)
- [An import of large pushes left a slower twin behind](large-pushes-left-a-slower-twin-behind.md)
- [Adding replicas kept every machine busy at once](adding-replicas-kept-every-machine-busy.md)
- [Garbage outgrew a limit on memory](garbage-outgrew-a-limit-on-memory.md)
- [An import passed the bound on the backlog, and held up every other owner](import-passed-the-bound-on-the-backlog.md)
- [Failing mirrors slowed every search, and the log](failing-mirrors-slowed-every-search.md)
- [Histories that awaited their pushes stopped every search of history](unpushed-histories-stopped-history-searches.md)
- [One glob took half a gigabyte](a-glob-took-half-a-gigabyte.md)
- [GitHub's links overflowed a proxy's buffer, or led to plain HTTP](githubs-links-were-too-long-or-plain.md)
- [GitHub's API misread lines of YAML, escapes and repeated qualifiers](githubs-api-misread-queries.md)
- [GitHub's API lost a common file's lines, and most of its copies](githubs-api-lost-copies-and-lines.md)
- [A page of GitHub's API held a file's ranges a hundred times](githubs-page-held-its-ranges-a-hundred-times.md)
- [gh's pages mixed two commits](ghs-pages-mixed-commits.md)
- [gh printed part of the matches, and exited with 0](gh-hid-gaps.md)
- [A gateway that was cut off held each push for 15 seconds](cut-off-gateway-held-requests.md)
- [A page of spread blobs ran for many times its timeout](spread-blobs-outlast-the-timeout.md)
- [A ping that failed counted as hearing](failed-ping-counted-as-hearing.md)
- [One stalled disk held a repository's small pushes for minutes](stalled-twin-held-pushes-for-minutes.md)
- [One tag in a large group was too many refs](one-tag-in-a-large-group.md)
- [Pushes that waited cut their gateway off from every catalog](waiting-pushes-cut-a-gateway-off.md)
- [The benchmark of a full catalog hung](full-catalog-benchmark-hung.md)
- [A follower opened a history that the admin had closed](a-follower-opened-a-closed-history.md)
- [`-repo:` told anyone a purged commit's id](a-negated-repo-told-a-purged-commit.md)
- [A push token kept a purged history searchable](a-push-token-kept-a-purged-history.md)
- [A search for a secret was empty and complete, though it left out repositories](history-answers-hid-what-they-left-out.md)
- [Merged commits had their merge's date, and merges within branches had no lines](merged-commits-lacked-dates-and-lines.md)
- [A watch passed over matches in silence](a-watch-passed-over-matches.md)
- [A feed dropped events, and dated them by their commits](a-feed-dropped-and-misdated-events.md)
- [Old keys were reported as new](old-keys-were-reported-as-new.md)
- [A slower pusher cut a finished history back](a-slower-pusher-cut-a-history-back.md)
- [A past date's pages skipped a repository, ended at a rename, and blamed a slow replica on the query](a-past-date-had-a-path-of-its-own.md)
- [Sums, patches, pages and lag of histories were wrong at their edges](histories-were-wrong-at-their-edges.md)
- [One odd tree stopped a history for good, and one killed git for an hour](one-odd-tree-stopped-a-history.md)

## Since 5d20ddae

- [A gateway's clock ended exports and new tokens](a-gateways-clock-ended-exports-and-tokens.md)
- [A grant shared a private clone's unpushed commits](a-grant-shared-unpushed-commits.md)
- [A last replica that was a little behind the log was missing](a-last-replica-behind-the-log-was-missing.md)
- [A recovery took a spare copy of a claim for a rival's](a-recovery-took-a-spare-copy-for-a-rival.md)
- [A lower quota for etcd met a large file](a-lower-quota-met-a-large-file.md)
- [A survivor that stalled was missing, as a zone went or returned](a-survivor-that-stalled-was-missing.md)
- [An unchecked start left its farewell standing](unchecked-start-left-its-farewell.md)
- [A refill moved spread files, and their removals missed them](a-refill-moved-spread-files.md)
- [A cut between two zones left a shard missing](a-cut-between-two-zones-left-a-shard-missing.md)
- [A look-alike counted as the case that was typed](a-look-alike-counted-as-typed.md)
- [A filtered fetch from a shallow remote never ended](filtered-fetch-without-end.md)
- [A vote that was cut short let a walled-in process have replicas](a-vote-that-was-cut-short-passed.md)
- [A cursor skipped files once its caller had lost a damaged repository](a-cursor-skipped-files-after-damage.md)
- [An import left large replicas full for ten seconds, with idle cores](a-load-filled-a-replica-with-indexed-text.md)
- [A lost zone of the store held pushes for 11 seconds, or failed them](a-lost-zone-held-pushes-for-eleven-seconds.md)
- [A flag dropped a host from a recovery](a-flag-dropped-a-host-from-a-recovery.md)
- [A third replica flooded the store](a-third-replica-flooded-the-store.md)
- [A zone's return failed more searches than its loss](a-returning-zone-failed-searches.md)
- [A large push crowded its segments' tables of ids](large-pushes-crowded-the-table-of-ids.md)
- [A clone's local commits reached its readers](a-clones-local-commits-reached-readers.md)
- [A secret that was scrubbed from a shared clone stayed readable](a-scrubbed-secret-stayed-readable.md)
- [The readers of an orphan branch got its origin's private main](an-orphan-branchs-readers-got-main.md)
- [A tag that its origin had deleted stayed readable, and was called up to date](a-deleted-tag-was-called-up-to-date.md)
- [An origin was asked without the clone's login](an-origin-was-asked-without-its-login.md)
- [A work tree in which git hung stopped `spur up` from starting](a-hung-work-tree-stopped-discovery.md)
- [`spur up` kept a commit that its origin had dropped](a-dropped-commit-passed-for-a-named-one.md)
- [A quota confirmed a guess](a-quota-confirmed-a-guess.md)
- [A push token revived a purged history](a-push-token-revived-a-purged-history.md)
- [A sum kept the lines that an oversized patch had removed](a-sum-kept-what-an-oversized-patch-removed.md)
- [A graft passed a purge for a fast-forward](a-graft-passed-a-purge-for-a-fast-forward.md)
- [An empty repository made history searches partial](an-empty-repository-made-history-searches-partial.md)
- [A remote that was added before sharing was taken for a fork's](a-first-remote-was-taken-for-a-fork.md)
- [A first round ended behind all long searches](a-first-round-ended-behind-long-searches.md)
- [A secret stayed if it was scrubbed before the first shared push](a-secret-stayed-after-an-early-scrub.md)
- [A push that waited for its origin told only its own user](a-waiting-push-told-only-its-user.md)
- [A shared repository that gained its first remote was refused](a-late-remote-was-refused.md)
- [A clone's origin was asked otherwise than git would ask it](origin-was-asked-otherwise-than-git-would.md)
- [A rollback published a fork that both releases refuse](a-rollback-forgot-a-mirrors-id.md)
- [A bare clone of one branch deleted the other refs](a-bare-clone-of-one-branch-deleted-refs.md)
- [`spur up` was five minutes behind, and said "up to date"](up-was-minutes-behind-and-said-up-to-date.md)
- [A link that had moved was another source](a-moved-link-was-another-source.md)
- [`symbol:` missed whole kinds of definitions](symbol-missed-whole-kinds-of-definitions.md)
- [A click was sure of a namesake](a-click-was-sure-of-a-namesake.md)
- [`Dockerfile.prod` had no language](a-suffix-lost-a-files-language.md)
- [Hints were false, or missing where a miss was silent](hints-that-were-false.md)
- [Searches for hints were the slowest 1%, and one hint was lost](hints-were-the-slowest-searches.md)
- [A malformed URL kept its password](a-malformed-url-kept-its-password.md)
- [A listing skipped a row when another left between its pages](a-listing-skipped-a-row.md)
- [A fork reached the readers while an API failed, or after `--data` was lost](a-fork-passed-while-an-api-failed.md)
- [A push token confirmed its first twenty guesses](a-push-token-confirmed-its-first-guesses.md)
- [A later run of a recovery replaced the copy that a disk had chosen](a-later-run-replaced-the-chosen-copy.md)
- [An interrupted recovery left a poorer seed in force](an-interrupted-recovery-left-a-poorer-seed.md)
- [A leader that had missed a recovery took pushes while it listed the store](a-leader-that-missed-a-recovery-took-pushes.md)
- [A gateway that returned from a cut lacked shards](a-returning-gateway-lacked-shards.md)
- [A detour was given up for the silence of the way that it avoided](a-detour-was-given-up-for-its-own-silence.md)
- [A zone that returned waited half a minute for the store](a-returning-zone-waited-for-the-store.md)
- [A returning zone's reads held pushes up](a-returning-zone-held-up-pushes.md)
- [An excluded repository kept newcomers out](an-excluded-repository-kept-newcomers-out.md)

## From fed33ff0 to 5d20ddae

- [A rename made a stale mirror fresh](a-rename-made-a-stale-mirror-fresh.md)
- [A repeated webhook stopped another repository's mirror](a-repeated-webhook-stopped-a-mirror.md)
- [A restart of a sync accepted the fork that it had refused](a-restart-accepted-a-refused-fork.md)
- [`spur up` called some stopped repositories fresh](up-called-stopped-repositories-fresh.md)
- [A Gitea was asked without git's login](a-gitea-was-asked-without-gits-login.md)
- [`spur up` forgot where a link had led](a-repointed-link-was-forgotten.md)
- [A shared folder keeps its old files once its link leads elsewhere](a-repointed-link-kept-its-old-files.md)
- [A sync that had lost its right stopped the others after each `--repo`](an-overruled-sync-stopped-the-others-again.md)
- [Half of the gateways couldn't write in an even cut](half-of-an-even-cut-could-not-write.md)
- [The doubt of a sync that was new or behind was lost](a-new-syncs-doubt-was-lost.md)
- [A late webhook vouched for a refused fork](a-late-webhook-vouched-for-a-fork.md)
- [Naming a mirror that has only lost a ref ends no doubt](naming-a-mirror-that-lost-a-ref-ends-no-doubt.md)
- [A rewrite of the author's address was refused](a-rewrite-of-addresses-was-refused.md)
- [A fork took a URL whose Gitea could have told](a-gitea-was-not-asked-for-its-id.md)
- [A sync forgot that it had refused a fork](a-refused-fork-was-forgotten.md)
- [The processes of a copied cluster followed the original's leader](a-copys-processes-followed-the-original.md)
- [A host that was paused through a recovery answered from the old state](a-paused-host-missed-a-recovery.md)
- [A recovery kept the other copy's history](a-recovery-kept-the-other-copy.md)
- [Recoveries that ran at once lost a catalog's writes](recoveries-at-once-lost-writes.md)
- [A recovery failed if etcd had a disk of its own](a-recovery-failed-on-etcds-own-disk.md)
- [A restore took a stale endpoint's older backup](a-restore-took-a-stale-endpoints-backup.md)
- [A restarted catalog trusted a leader that had slept through a recovery](a-restarted-catalog-trusted-a-woken-leader.md)
- [The first start after an upgrade gives room away](the-first-start-after-an-upgrade-gives-room-away.md)
- [One cut link between zones leaves a healthy replica behind](one-cut-link-leaves-a-replica-behind.md)
- [Two members of etcd stayed apart long after a cut had ended](etcds-links-stayed-dead-after-a-cut.md)
- [Searches waited for the switch of `spur etcd move`](searches-waited-for-the-logs-move.md)
- [A leader behind a new firewall left healthy shards behind before it gave way](a-sitting-leader-missed-its-gateways-late.md)
- [A cluster's processes learnt of its copy's catalog](the-original-learnt-of-a-copys-catalog.md)
- [A backup took an empty listing for proof that its store was current](an-empty-listing-passed-for-growth.md)
- [After an outage, pushes were acknowledged into another bucket](a-lone-wrong-endpoint-kept-pushes.md)
- [Two endpoints that served another bucket vouched for each other](wrong-endpoints-vouched-for-each-other.md)
- [A long rest kept a deleted file public](a-long-rest-kept-old-text-public.md)
- [An affordable page was refused, because the sample of shards had none of its hits](a-sample-of-shards-missed-the-hits.md)
- [A sync deleted what another was still fetching](a-sync-deleted-what-another-was-fetching.md)
- [A change of the replicas scattered each process's shards](change-of-replicas-scattered-runs.md)
- [A leader that only its own host could call kept the lead](walled-in-leader-kept-the-lead.md)
- [A split waited in silence for `spur upgrade finish`](split-waited-for-an-upgrade-in-silence.md)
- [A walk said nothing of the files that it had passed while its reader was out](a-walk-was-silent-after-access-returned.md)
- [A fork at a mirror's URL left signs that went unread](a-fork-left-signs-that-went-unread.md)
- [A bundle that could be read again kept deleted content](readable-bundle-kept-deleted-content.md)
- [A full disk stopped the searches of `spur up`](full-disk-stopped-searches.md)
- [A recovery on an existing etcd asked for another](recovery-looped-on-an-existing-etcd.md)
- [A drain waited in silence for a zone that was down](drain-waited-for-a-zone-in-silence.md)
- [A crash that also loses the store loses indexed pushes](crash-with-the-store-loses-indexed-pushes.md)
- [An etcd member served before it knew its cluster's name](etcd-served-before-its-founding-was-recorded.md)
- [An upgrade was finished while a shard's only process was down](upgrade-finished-while-a-shard-was-down.md)
- [Catalogs took another cluster's log from their next etcd](anothers-log-in-the-next-etcd.md)
- [A recovery in the middle of a change of etcd forked the cluster](recovery-in-a-change-of-etcd-forks.md)
- [A pause of the catalogs ended an export](export-ended-with-a-pause-of-the-catalogs.md)
- [Clones deleted refs that their remote still had](clones-deleted-what-their-remote-still-had.md)
- [Git carried a fork's text past the check](git-carried-a-forks-text-past-the-check.md)
- [Going back to fed33ff0 left the slice log](going-back-left-the-slice-log.md)
- [The slice log filled a disk for good](slice-log-filled-a-disk.md)
- [`spur adopt-store` as root left a cluster that couldn't start](adopt-store-as-root.md)
- [`spur adopt-store` refused the first release's own folder](first-releases-store-was-not-adopted.md)
- [The new proofs of a commit had holes](holes-in-the-proofs-of-a-commit.md)
- [Leads on pushing and clients](leads-on-pushing.md)
- [An export said that it had lost what had no match](export-lost-what-had-no-match.md)
- [The lag left out a default branch that was being renamed](lag-omitted-a-renamed-branch.md)
- [Refs that weren't searched were listed as searched](unsearched-refs-were-called-clean.md)
- [A catalog whose clock was ahead refused live tokens](clock-ahead-refused-live-tokens.md)
- [A taken peer port kept `spur up --etcd-members 3` from starting](taken-peer-port-stops-spur-up.md)
- [`branch:main` had no hint of default branches with no name](no-hint-of-unnamed-default-branches.md)
- [A webhook hit another code host's repository](webhook-hit-another-hosts-repository.md)
- [Refs that a clone lacked looked fresh](refs-that-a-clone-lacked-looked-fresh.md)
- [A bare fork that arrived at the indexed commit got the readers](bare-fork-at-the-indexed-commit.md)
- [A move that kept refs was two writes](a-move-with-refs-was-two-writes.md)
- [`--public` opened changes that were a guess](public-opened-a-guess.md)
- [A resumed export of a deleted branch called itself complete](resumed-export-lost-a-ref.md)
- [An export that lost one repository left out others' copies of its files](export-lost-other-repositories-copies.md)
- [An affordable query with late hits was refused](late-hits-were-refused.md)
- [Guesses about a clone's past published forks, and refused own work](guesses-about-a-clones-past-published-forks.md)
- [A segment with a last copy kept other repositories' deleted content](last-copy-kept-deleted-content.md)
- [A store that had been moved was called too slow](moved-store-was-called-slow.md)
- [New shard processes stayed empty](new-processes-stayed-empty.md)
- [The upgrade from fed33ff0 made a sole replica's shard missing](upgrade-silenced-a-sole-replica.md)
- [A backup's stand-ins were missing, dropped or ignored](stand-ins-were-lost-or-ignored.md)
- [A split's parent passed for stuck](a-sound-parent-passed-for-stuck.md)
- [A branch that was always force-pushed held up the default branch](forced-branch-held-up-the-default-branch.md)
- [A full disk panicked etcd](full-disk-panics-etcd.md)
- [A checkout of origin's tip lost the branch's name](checkout-of-origins-tip-lost-its-name.md)
- [A fork's branch that no fetch had pruned was published](unpruned-branch-of-a-fork-was-published.md)
- [A fork's change was published if its file had changed on both sides](forks-change-to-a-changed-file-was-published.md)
- [A hidden branch was opened after its host's outage](hidden-branch-was-opened-after-an-outage.md)
- [A power cut could undo a sync's last record](sync-records-not-synced.md)
- [A revert was taken for a fork's work](revert-was-taken-for-a-forks-work.md)
- [A sync believed a forged origin that came with a real commit](a-stored-forgery-was-believed.md)
- [A fork that arrived at the indexed commits got the readers](a-fork-arrived-at-the-indexed-commits.md)
- [A stranger's listing passed for a stranger's fetch](a-listing-passed-for-a-fetch.md)
- [Syncs that took turns deleted each other's repository](syncs-that-take-turns-deleted.md)
- [People whom their host had shut out could still search](a-second-factor-was-not-copied.md)
- [Rotating the audit log gave every caller a new share](a-rotation-gave-a-new-share.md)
- [A fork's own webhooks vouched for it](a-forks-webhooks-vouched-for-it.md)
- [Eleven broken repositories kept every newcomer out](broken-repositories-kept-newcomers-out.md)
- [A new key with the old one's id got 401](a-new-key-with-the-old-id-got-401.md)
- [A push token could guess at a push without end](a-push-token-guessed-without-end.md)
- [A reader of many repositories could time hidden names](a-long-list-timed-hidden-names.md)
- [A rename that had to wait kept new readers out](a-taken-name-kept-new-readers-out.md)
- [Two faults of mirroring over a real sshd](mirroring-over-a-real-sshd.md)
- [A cut download looked whole under TLS](a-cut-download-looked-whole-under-tls.md)
- [Leads on access and mirroring](leads-on-access-and-mirroring.md)
- [Replacing every catalog host stranded a gateway](new-catalog-hosts-stranded-a-gateway.md)
- [A second sync deleted what a live one had pushed](second-sync-deleted-what-another-pushed.md)
- [A split waited for room although a large machine had been added](split-waits-for-room-beside-an-empty-machine.md)
- [A panic in a call or a tool would have ended a catalog, a shard process or a gateway](a-panic-in-a-call-ended-the-process.md)
- [A million oversized files slowed every search](oversized-files-slowed-every-search.md)
- [Long paths that packed well were in no budget](paths-that-pack-well-were-uncharged.md)
- [One owner's deletions used up the room that it had left to others](deletions-used-up-the-room-of-others.md)
- [The queues of a shard's scans had no bound](queues-of-scans-had-no-bound.md)
- [Searches of all refs swamped the catalog](searches-of-all-refs-swamped-the-catalog.md)
- [A push ignored `If-Match` and `If-None-Match`](a-push-ignored-if-match.md)
- [An absent name was called too broad](an-absent-name-was-too-broad.md)
- [An earlier release started a folder that had moved](earlier-release-starts-a-moved-folder.md)
- [Clones misjudged which refs they had been given](clones-misjudged-what-they-were-given.md)
- [In mid-upgrade, a push that lacked room got 503](old-gateway-gets-an-unknown-code.md)
- [One gateway decided whether a process could be called](one-gateway-judges-reach.md)
- [A second pusher's true changes got 400](a-second-pusher-got-400.md)
- [An empty answer had no hint of a submodule or a link](no-hint-of-submodules-or-links.md)
- [An old hook's write dropped a repository's origin](an-old-hook-dropped-the-origin.md)
- [An export that lost a repository exited with 0](an-export-that-lost-a-repository-exited-with-0.md)
- [MCP's first line omitted lag](mcps-first-line-omitted-lag.md)
- [The Go client gave up at a proxy's 429](a-proxys-429-was-final.md)
- [`drop_refs` deleted later refs, or none](drop-refs-deleted-later-refs.md)
- [Some names didn't rank](names-that-did-not-rank.md)
- [A backup that was cut off erased objects of a finished one](cut-off-backup-erases-a-finished-one.md)
- [A default branch kept the wrong name](a-branchs-name-outlived-its-commit.md)
- [A file got the lines of a failing side, or of its twin](lines-of-a-failing-side-and-of-a-twin.md)
- [A fresh clone deleted refs that it never had](a-fresh-clone-deleted-refs.md)
- [After git init, a shared folder kept a deleted secret](git-init-kept-a-deleted-secret.md)
- [Copies of a fork's work were published](copies-of-a-fork-were-published.md)
- [Ordinary work was refused as a fork's](own-work-was-refused.md)
- [A half that was cut from a seed again stayed missing](half-cut-from-a-seed-is-too-old.md)
- [A split made a repaired bundle count as needed again](split-makes-a-repaired-bundle-needed.md)
- [The order of results spelt out revoked paths](order-spelt-out-revoked-paths.md)
- [A busy mirror never updated its refs](a-busy-mirror-left-its-refs.md)
- [A fork took an absent mirror's URL and its readers](a-fork-took-an-absent-url.md)
- [A backup told nobody of a bad file in one of two checkpoints](backup-is-silent-on-one-bad-checkpoint.md)
- [A checkpoint that got 5xx kept its shard missing](unread-checkpoint-keeps-a-shard-missing.md)
- [A loss in mid-split made every backup fail](stuck-parent-stops-backups.md)
- [A lost repository broke off an export](a-lost-repository-broke-an-export.md)
- [A fork without traces was published](a-fork-without-traces-was-published.md)
- [A former source's refs stayed](a-former-sources-refs-stayed.md)
- [A path that changed hands and back leaked](a-path-changed-hands-and-back.md)
- [A public mirror had branches that need a login](a-public-mirror-had-closed-branches.md)
- [A restart dropped stale](a-restart-dropped-stale.md)
- [A sync's new URL stopped its deletions](a-new-url-stopped-deletions.md)
- [A webhook for a folder's new repository was dropped](an-early-webhook-was-dropped.md)
- [An ssh mirror that the admin had opened outlived its host's closing](an-unchecked-mirror-stayed-public.md)
- [Edited-out text stayed public](edited-out-text-stayed-public.md)
- [Everyday git deleted refs](everyday-git-deleted-refs.md)
- [Main named the wrong commit](main-named-the-wrong-commit.md)
- [One ref that couldn't be fetched stopped all others](one-bad-ref-stopped-all.md)
- [Repositories that swapped names kept the wrong ones](swapped-names-stayed.md)
- [A split got pushes refused once the tables were over half full](split-gets-pushes-refused.md)
- [One damaged repository kept all deleted content on its shards](damage-keeps-all-deleted-content.md)
- [Two machines replaced a folder](two-machines-replaced-a-folder.md)
- [A double click revoked two tokens](a-double-click-revoked-two-tokens.md)
- [A double click signed the user out, or wiped a new token's secret](a-double-click-signed-out.md)
- [A last page claimed to be every file](a-last-page-claimed-every-file.md)
- [The page showed a newer commit with no notice](a-newer-commit-came-with-no-notice.md)
- [An estimate dropped filters for what was on the screen](an-estimate-dropped-filters.md)
- [An open tab kept private code after its session](an-idle-tab-kept-private-code.md)
- [Back showed a private query to the next user](back-showed-a-link-from-before-the-sign-in.md)
- [Banned members and guests read code](banned-members-and-guests-read.md)
- [A copy of the store with bad bytes replaced the original](copy-with-bad-bytes-becomes-the-store.md)
- [Counts left default branches out](counts-left-default-branches-out.md)
- [A drain never ended beside a machine that could build nothing](drain-waits-for-a-machine-without-its-store.md)
- [A split ended an export whose pin had met an election](export-loses-its-pin.md)
- [An export outlasted the removal of its reader](export-outlasts-a-removal.md)
- [During a move of etcd, the status denied the quorum](false-loss-of-quorum.md)
- [The alert on upkeep missed the first failure](first-failure-of-upkeep-unseen.md)
- [A name that a killed backup had left passed for a copy](killed-backup-leaves-a-false-copy.md)
- [Three kinds of link broke after a push](links-broke-after-a-push.md)
- [Two loggers' prefixes spoilt the suggestion](log-prefixes-spoilt-the-suggestion.md)
- [MCP read another ref](mcp-read-another-ref.md)
- [Webhooks of a hung host stopped other hosts' mirrors](hung-webhooks-stopped-other-hosts.md)
- [`spur move` left `--s3-role` out of the flags that it printed](move-omits-the-role.md)
- [After a move, nothing showed that backups had stopped](move-silences-the-backup-alert.md)
- [A move gave up the original for an earlier backup that had gone bad](move-trusts-a-rotten-backup.md)
- [After the lease had ended, nobody could sign out](no-way-out-after-the-lease.md)
- [Surveys believed a 404, and failed on ordinary changes](one-part-of-a-host-stops-all-passes.md)
- [A push that was pending at lost manifests was never read again](pending-push-lost-with-the-manifests.md)
- [A token that had lost a right made the sync delete repositories](a-weaker-token-deleted-repositories.md)
- [An export outlasted its admin token](export-outlasts-the-admin-token.md)
- [A closed repository reached its former readers in two more ways](closed-repository-reached-former-readers-again.md)
- [A session returned with its account](session-returns-with-its-account.md)
- [Changes of one team overtook each other](joins-overtook-each-other.md)
- [The roster held 200,000 people](roster-held-too-few.md)
- [A provider's keys came late, left late, or were skipped](keys-came-late-and-left-late.md)
- [Secrets that Spur didn't make were mishandled](secrets-of-others-were-misread.md)
- [Outages showed internal addresses](outages-showed-addresses.md)
- [The audit log had gaps](audit-log-had-gaps.md)
- [A sync waited after a reset, and kept a refused token](sync-waited-for-nothing.md)
- [A full audit disk was blamed on the callers](a-full-audit-disk-was-blamed-on-callers.md)
- [A known caller's refusals filled the audit disk](refusals-filled-the-audit-disk.md)
- [Valid JWTs got 401 if keys shared an id](keys-that-share-an-id.md)
- [A listed project got another's readers by its short name](a-short-name-gave-a-copy-readers.md)
- [Each search read all its user's teams](many-teams-slowed-each-search.md)
- [A revoked token pushed 3 seconds after old files were put back](revoked-tokens-pushed-to-a-copy.md)
- [Of two tabs that signed in at Gitea, one failed](two-tabs-at-gitea.md)
- [A grant was answered before its reader could search the branches](a-grant-was-answered-before-its-refs.md)
- [A late webhook let a private folder be published](a-late-webhook-opened-a-folder.md)
- [Projects that awaited deletion failed each pass of permissions](emptied-projects-failed-each-pass.md)
- [The admin could change nothing until a shard process was up](the-admin-waited-as-a-stranger.md)
- [A private copy closed a public repository, and then took it](a-copy-closed-a-public-repository.md)
- [A first push landed public after a webhook had said private](a-first-push-outran-a-webhook.md)
- [Requests that began together filled the audit disk](slow-bodies-filled-the-audit-disk.md)
- [A take-over that had landed was audited as a failure](a-landed-take-over-looked-failed.md)
- [A change with no known outcome was audited as a failure](an-unanswered-change-looked-failed.md)
- [A push token forged what a sync trusts](push-token-forges-an-origin.md)
- [A push token starved the admin's change](push-token-starves-the-admin.md)
- [Rebinding worked on every address but loopback](rebinding-on-other-addresses.md)
- [A rename misled clicks](renames-misled-clicks.md)
- [Replicas moved to machines that no gateway could call](replicas-move-to-unreachable-machines.md)
- [A reset left the copied rights](reset-leaves-copied-rights.md)
- [A graceful restart broke off exports](restart-breaks-off-exports.md)
- [A backup that was restored onto several new machines served nothing](restore-on-new-machines-serves-nothing.md)
- [A restore that was killed at its end couldn't go on](restore-refuses-its-own-seed.md)
- [A restored cluster with a drained machine never placed a shard](restore-waits-for-a-drained-machine.md)
- [A newcomer to the roster saw a replaced commit](roster-newcomer-sees-a-replaced-commit.md)
- [A salvage of an earlier release's checkpoint kept its old classes](salvage-skips-the-upgrade.md)
- [A split stood still while one replica couldn't upload](split-waits-for-one-uploader.md)
- [The status allowed stopping the last gateway](status-allows-stopping-the-last-gateway.md)
- [The status allowed stopping the only catalog that answered users](status-counts-an-unconfirmed-catalog.md)
- [A supervisor killed its gateway 15 seconds into a longer notice](stop-notice-cut-short.md)
- [A sync granted before it fetched, and pushed before it narrowed](sync-grants-before-it-fetches.md)
- [The nearest uses were left out](the-nearest-uses-were-left-out.md)
- [The status lacked warnings](the-status-page-lacked-warnings.md)
- [After a resize, the cluster's true shape was refused](true-shape-refused-after-a-resize.md)
- [Try again hid a failed revocation](try-again-did-not-revoke.md)
- [A withheld repository looked empty](withheld-repositories-looked-empty.md)
- [`spur up` took its shape from an outdated disk](up-trusts-an-outdated-catalog-disk.md)
- [`spur weigh` forgot the speed of a machine that had restarted](weigh-forgot-a-restarted-machine.md)
- [Stored definitions of C++ and shell were wrong or missing](stored-definitions-were-wrong.md)
- [Wrong definitions were called sure](wrong-definitions-were-sure.md)
- [A search that was cut gave a sure definition, or hid the right one](a-cut-search-gave-a-sure-definition.md)
- [A branch's name changed where a click led](a-branchs-name-changed-a-click.md)
- [`uses:` took text for code, and code for text](uses-mistook-text-and-code.md)
- [The suggestion for a log line found only tests](a-suggestion-found-only-tests.md)
- [`lag` named a repository with no commit, and left out a new ref](lag-misjudged-repositories-with-refs.md)
- [`spur definitions` succeeded beside a damaged repository](definitions-hid-damage.md)
- [A count by repository of a widely shared file was never exact](a-shared-file-had-no-exact-count.md)
- [Wrong clicks were sure where no compiler had judged them](wrong-clicks-where-no-compiler-had-judged.md)
- [A returned object's key wasn't offered](a-returned-objects-key-was-not-offered.md)
- [More odd literals hid uses, or made false ones](odd-literals-hid-uses.md)
- [A click in an odd file took seconds](a-click-in-an-odd-file-took-seconds.md)
- [A path with a line break wasn't found](a-path-with-a-line-break-was-not-found.md)
- [A count of lines had no lag in its JSON](a-count-of-lines-had-no-lag-in-json.md)
- [A click passed over a binder that no reader knew](unknown-binders-were-passed-over.md)
- [A click passed over a variable that a macro declares](a-click-passed-over-a-macros-variable.md)
- [A click missed calls of the repository's own macros](a-click-missed-calls-of-macros.md)
- [A click was sure of one build's variable](a-click-was-sure-of-one-builds-variable.md)
- [A search's time told of a huge repository that had just turned private](time-told-of-a-repository-before-its-refiling.md)
- [Small faults beside the fixes of hints, names and history](small-faults-beside-the-fixes-of-answers.md)
- [A cursor passed over a file whose definitions the upgrade corrected](a-cursor-passed-over-a-corrected-file.md)
- [A query that selected few refs got `too_many_refs`](few-refs-were-called-too-many.md)
- [A flood at the limit hid the room that it had left to others](a-flood-hid-the-room-of-others.md)
- [A gateway with no range stayed bypassed](a-spare-gateway-stayed-bypassed.md)
- [A huge repository's refiling held up its rank, its new readers and its pushes](refilings-held-readers-pushes-and-ranks.md)
- [A push waited for a postponed refiling](a-push-waited-for-a-postponed-refiling.md)
- [Members of a replaced team wait for a postponed refiling](a-replaced-team-waits-for-a-refiling.md)
- [A new leader published past the slower twin](a-new-leader-passed-the-slower-twin.md)
- [A panic in a push's work would have ended the gateway](a-panic-in-a-push-ended-the-gateway.md)
- [A push that named its blobs went 40 times past the room for files](named-blobs-passed-the-room-for-files.md)
- [A zone that took no calls made shards missing](a-walled-zone-left-healthy-replicas-behind.md)
- [After a huge repository lost a star, a common word found nothing](a-lost-star-emptied-common-searches.md)
- [An empty answer blamed files that were rare in its scope](a-wide-empty-answer-blamed-rare-files.md)
- [Changes of settings filled the tables without bound](changes-of-settings-filled-the-tables.md)
- [Deleting a slow push hung every replica of a shard](deleting-a-slow-push-hung-its-shard.md)
- [Each push kept two copies of its repository's readers](each-push-kept-its-readers-twice.md)
- [Hidden oversized files slowed everyone's searches](hidden-oversized-files-slowed-searches.md)
- [In a surge's first seconds, hundreds of searches failed late](a-surges-first-seconds-failed-late.md)
- [In an overload, searches ended with `budget`](an-overload-gave-budget.md)
- [Losing a zone made healthy shard processes count as down](a-lost-zone-starved-the-others.md)
- [A lost zone's gateways could still come in a row](a-lost-zones-gateways-came-in-a-row.md)
- [One bad line of a push took seventeen times its size](one-bad-line-took-gigabytes.md)
- [One caller filled the audit log's disk](one-caller-filled-the-audit-log.md)
- [One hung read froze a whole shard process](a-hung-read-froze-a-shard-process.md)
- [One owner could use up the room for files](one-owner-used-up-the-room-for-files.md)
- [One owner's backlog refused another's large push](a-backlog-refused-a-light-pusher.md)
- [One refiling stopped the snapshot horizon for good](a-refiling-stopped-the-horizon.md)
- [One search of a large file took half a gigabyte of a shard process](one-search-took-half-a-gigabyte.md)
- [Pushes that filled the shards' cores got searches refused](pushes-did-not-give-way-on-shards.md)
- [Pushes that had queued were published in one step](queued-pushes-were-published-in-one-step.md)
- [Restarts and outages of shard processes gave the room for files away](restarts-and-outages-gave-room-away.md)
- [The leader forgot the room for files](the-leader-forgot-the-room-for-files.md)
- [A lost zone stopped all pushes, on nearly empty tables](a-lost-zone-stopped-all-pushes.md)
- [A push that could never fit was told to try again](a-push-that-could-never-fit-got-503.md)
- [The room for files was given away twice](the-room-for-files-was-given-twice.md)
- [The visible epoch followed a dead twin](the-visible-epoch-followed-a-dead-twin.md)
- [Twins that stalled for 350 ms were called missing](twins-that-stalled-were-missing.md)
- [Wide pages held many times their memory](wide-pages-held-many-times-their-memory.md)

## Since d26cf91

- [A cached slice outlived its replica](a-slice-outlived-its-replica.md)
- [A test's proxy cut an export short](a-tests-proxy-cut-an-export.md)
- [The checker took an empty folder for a leak](checker-took-a-push-for-a-snapshot.md)
- [A list's time told of private names](lists-timed-private-names.md)
- [A restart put the whole cache on trial](a-restart-put-the-whole-cache-on-trial.md)
- [Twins were each left behind by another push, and their shard went missing](twins-left-behind-in-turn.md)
- [A recovery waited for ever for a refiling](recovery-waited-for-a-refiling.md)
- [A ref search's work counted hidden ids and deleted refs](ref-search-counted-hidden-ids.md)
- [A hint told a former reader which refs a repository had](hint-named-a-lost-repositorys-refs.md)
- [A search with `ref:` told whether an owner exists](ref-search-told-of-an-owner.md)
- [Content that only a tag still had slowed other searches](tags-kept-old-content-in-the-way.md)
- [A slow etcd got up to 24 copies of every read](a-slow-etcd-got-copies-of-every-read.md)
- [The room for files confirmed a guess](the-room-for-files-confirmed-a-guess.md)
- [A fork at the same path reached the readers](a-fork-at-the-same-path-reached-readers.md)
- [A rehearsed step hid files from searches just before it](rehearsed-step-hid-files-from-earlier-searches.md)
- [Old branches and tags were published with a new history](old-refs-were-published.md)
- [The limit on files judged a push by the wrong shards](limit-on-files-read-the-wrong-shards.md)
- [A push of an ended pass could still name readers](push-outside-its-pass.md)
- [After a power cut, a wide cluster never came back](power-cut-starved-the-catalogs.md)
- [A kill at the first start left a lone etcd member hanging](a-kill-at-the-first-start-hung-etcd.md)
- [A clone that `spur up` came to leave out wasn't called stale](left-out-clone-not-stale.md)
- [Code in Git LFS looked absent](lfs-pointers-look-absent.md)
- [Definitions that rested on an assumption were called sure](assumed-definitions-were-sure.md)
- [A first fetch stored one repository's files under another's id](first-fetch-of-a-taken-path.md)
- [A reused workspace published another project](a-reused-workspace-published-another-project.md)
- [An unreadable source of `spur up` looked fresh](an-unreadable-source-looked-fresh.md)
- [Late answers let hedges to a slow store past their budget](late-answers-freed-hedges.md)
- [A mirror that couldn't reach its source said "up to date"](../stale-mirrors.md)
- [One source's trouble stopped the others](one-source-stops-the-others.md)
- [A mirror over ssh stayed public when its host closed it](ssh-mirror-stays-public.md)
- [A branch with a Unicode space in its name was taken for none](unicode-space-in-a-branch.md)
- [`spur sync` ignored `Retry-After`, new tokens and passing failures](sync-ignores-its-hosts-answers.md)
- [A repository that was being made public ranked as private](opening-repository-ranks-as-private.md)
- [A freed user name read its former owner's code](freed-name-reads-its-former-owners-code.md)
- [A logout token signed its bearer in](logout-token-signs-in.md)
- [An outage of the JWKS signed users out](outage-of-the-keys-signs-users-out.md)
- [Another site read a loopback server by DNS rebinding](another-site-reads-by-rebinding.md)
- [`ref=` in a URL was ignored](ref-in-a-url-is-ignored.md)
- [Back said that a searchable push wasn't searchable yet](back-calls-a-searchable-push-lag.md)
- [A full disk panicked the catalog](full-disk-panics-the-catalog.md)
- [A child of `spur up` couldn't restart while something held its port](taken-port-stops-a-child.md)
- [A leader that was cut off from a store that takes seconds kept the lead](no-relief-on-a-store-that-takes-seconds.md)
- [A glob that works in ripgrep matched nothing, in silence](globs-of-ripgrep-matched-nothing.md)

- [A salvage deleted a damaged repository's good files, and a segment that returned](../healing-deletes-nothing.md)

## Up to d26cf91

- [`--public` on a folder opened submodules and ignored clones](public-opens-ignored-clones-and-submodules.md)
- [-o printed a piece of a match as if it were whole](only-matching-prints-a-cut-match.md)
- [-o printed what was no match](only-matching-prints-no-match.md)
- [-w missed words, and found parts of words](whole-words.md)
- [A .gitignore with odd bytes was misread](gitignore-misread.md)
- [A `linguist-language` that wasn't UTF-8 failed the whole push](language-that-is-not-utf8-fails-a-push.md)
- [A backup of a store that the cluster has left succeeds, with old data](backup-of-a-store-that-was-left.md)
- [A backup of several machines took ten minutes to serve on a spare one](drill-waits-ten-minutes.md)
- [A backup that the collector overtook took quadratic time](overtaken-backup-is-quadratic.md)
- [A bad long path ended the shard process](a-bad-long-path-ended-the-process.md)
- [A blip published a half-staged push](a-blip-published-a-half-staged-push.md)
- [A branch's empty file made another branch be indexed](broken-branch-passed-over.md)
- [A bundle that the archived state needed was deleted](bundle-deleted-before-archive.md)
- [A bundle that the store fails to give keeps its shards missing](a-failing-bundle-keeps-shards-missing.md)
- [A burst of pushes still failed a few searches, now and then](push-burst-still-fails-a-few-searches.md)
- [A burst of pushes took a gateway's cores](a-burst-of-pushes-took-the-cores.md)
- [A catalog on a slow link never got a page of large entries](slow-link-starves-a-catalog.md)
- [A catalog that couldn't reach the store won elections](catalog-without-the-store-wins-an-election.md)
- [A catalog that was being added stopped all writes on gateways with the old list](unlisted-catalog-leads.md)
- [A change of attributes needed searchable content](attributes-needed-searchable-content.md)
- [A clean stop was now and then not recorded](a-clean-stop-was-not-recorded.md)
- [A client that kept trying a dead token got valid ones refused](dead-token-holds-up-new-ones.md)
- [A clock that stays wrong for hours deletes live tokens](clock-wrong-for-hours.md)
- [A clone in a hidden folder was indexed as part of the plain folder above](hidden-clone-joins-a-plain-folder.md)
- [A clone that a push had left out was published once it lost its `.git`](deleted-clone-is-published.md)
- [A clone that took a followed folder's path got its repository](clone-takes-a-followed-folders-repository.md)
- [A clone with a long path was published once it lost its `.git`](long-path-hides-a-former-clone.md)
- [A cluster took its own backup for its store](backup-passes-for-the-store.md)
- [A commit that was undone stayed indexed](undone-commit-stays-indexed.md)
- [A count at a snapshot gave one owner's files to another](count-by-owner-takes-a-new-name.md)
- [A count gave a paused shard up after a quarter of its timeout](a-count-gave-up-early.md)
- [A count of lines stood above another query's results](count-above-another-query.md)
- [A count that lacked shards was called exact](exact-count-without-shards.md)
- [A cursor ends early when data is lost](cursor-ends-early-after-a-loss.md)
- [A cursor repeated files after a repository was damaged](a-cursor-repeated-files-after-damage.md)
- [A cursor repeated files after a salvage](a-cursor-repeated-files-after-a-salvage.md)
- [A cursor went on in another history](cursors-outlive-a-rollback.md)
- [A cut download looked whole](a-cut-download-looked-whole.md)
- [A damaged packed-refs gave another branch](damaged-packed-refs.md)
- [A damaged repository was called up to date](damaged-repository-called-up-to-date.md)
- [A damaged repository was pushed as a plain folder](damaged-repository-pushed-as-a-folder.md)
- [A deleted repository came back public](deleted-repository-came-back-public.md)
- [A divided folder was pushed whole again](divided-folder-is-pushed-whole-again.md)
- [A drained machine took shards again](a-drained-machine-took-shards-again.md)
- [A fetched access table was not noted](a-fetched-table-was-not-noted.md)
- [A few files that weren't UTF-8 took a shard process past 3.5 GB](files-not-utf8-exhaust-a-shard.md)
- [A file with its old size and time was never indexed](same-size-and-time.md)
- [A filter found more files than its number](filter-finds-more-than-it-says.md)
- [A flood of brief calls from the admin or a pusher had no bound](writers-flood-has-no-bound.md)
- [A flood of small pushes waited in memory](flood-of-pushes-waits-in-memory.md)
- [A folder gained ignored files when its own path was given](a-folders-files-depend-on-how-it-is-reached.md)
- [A folder was divided in another way than the server had it](folder-divided-in-another-way.md)
- [A folder's list outgrew its memory](a-folders-list-outgrew-its-memory.md)
- [A followed link that was pointed away and back ended a division](link-pointed-back-ends-a-division.md)
- [A follower led an old copy of the log](follower-leads-an-old-log.md)
- [A fork never healed after an outage of bundles](a-fork-never-healed-after-an-outage-of-bundles.md)
- [A fork took the readers of a repository without a source](fork-adopts-readers.md)
- [A fresh copy of the store took pushes](copy-of-the-store-takes-pushes.md)
- [A full disk filled the memory](full-disk-filled-memory.md)
- [A full etcd spoilt the status, and ended exports](full-etcd-spoils-the-status-and-exports.md)
- [A full etcd stayed full](full-etcd-stays-full.md)
- [A gateway that alone was cut off from the leader couldn't write](a-gateway-cut-off-from-the-leader-could-not-write.md)
- [A gateway that had just woken lacked all shards](a-woken-gateway-lacked-all-shards.md)
- [A gateway that stopped answered `searchable: false` early](a-stopping-gateway-ended-a-wait-early.md)
- [A git host that hung stopped every other source](hung-host-stops-all-sources.md)
- [A git repository took a plain folder's readers](git-repository-took-a-plain-folders-readers.md)
- [A glob that begins with **/ matched inside a name](glob-matches-inside-a-name.md)
- [A good object with no length was called damaged](chunked-answer-called-damage.md)
- [A healthy twin was never asked](a-healthy-twin-was-never-asked.md)
- [A hidden work tree that lost its `.git` joined the plain folder above](hidden-work-tree-loses-its-git-folder.md)
- [A hook with `spur.repo` took over another source's repository](hook-takes-over-another-repository.md)
- [A large pending push was filed under its repository's old owner](pending-push-keeps-its-old-owner.md)
- [A large removal from a team waited 10 seconds, and said `pending`](large-removal-waits.md)
- [A large slice was never read from a slow store](large-slice-was-never-read.md)
- [A last copy healed nothing once its process no longer held the shard](a-last-copy-on-a-former-holder-healed-nothing.md)
- [A late object of the old log stopped backups and deletes](late-object-of-the-old-log.md)
- [A leader on a copy of the store took pushes](leader-on-a-copy-of-the-store.md)
- [A leader that couldn't checkpoint kept the lead](leader-that-cannot-checkpoint-stays.md)
- [A leader that had been frozen answered from its lease](thawed-leader-answers-from-its-lease.md)
- [A leader that was cut off from a slow store kept the lead](no-relief-on-a-slow-store.md)
- [A leader that was cut off from a store without times kept the lead](no-relief-on-a-store-without-times.md)
- [A leader that was cut off kept the lead](a-cut-off-leader-kept-the-lead.md)
- [A link beside a new repository doubled it](link-doubles-a-repository.md)
- [A list of repositories carried every reader](list-carries-readers.md)
- [A list's line undid what an organisation's listing said](list-line-undid-the-listing.md)
- [A listing gave up among a versioned bucket's empty pages](listing-gives-up-among-empty-pages.md)
- [A long class name took quadratic time](a-long-class-name-took-quadratic-time.md)
- [A lost cache kept what had left the list](lost-cache-keeps-what-left.md)
- [A lost run of locations damaged its whole shard](a-lost-run-damaged-its-whole-shard.md)
- [A made-up export cursor skipped the limits](a-made-up-export-cursor-skipped-the-limits.md)
- [A merge held the longest line of every input](merges-held-long-lines.md)
- [A monorepo's stars make shards missing](a-monorepos-stars-made-shards-missing.md)
- [A moved replica could drop a last copy](a-moved-replica-dropped-a-last-copy.md)
- [A name that a failed write had left passed for a copy in a backup](failed-write-passes-for-a-copy.md)
- [A nested repository that was also reached in another way stayed private, or was indexed twice](nested-repository-reached-twice.md)
- [A nested repository went stale once the outer one had added it](nested-repository-goes-stale-once-added.md)
- [A new command beside an older `spur up` said "missing address"](new-command-beside-an-old-up.md)
- [A new gateway lacked all shards](a-new-gateway-lacked-all-shards.md)
- [A new query at an old snapshot used the old names](snapshot-mixes-names.md)
- [A new repository at an old URL got the old one's readers](new-repository-gets-old-readers.md)
- [A page outlived its snapshot](a-page-outlived-its-snapshot.md)
- [A pass that couldn't compare published a private repository](failed-comparison-published.md)
- [A pattern that spans lines lost the definition](a-pattern-that-spans-lines-lost-the-definition.md)
- [A paused gateway hung a search past its timeout](paused-gateway-hangs-a-search.md)
- [A paused gateway hung the client for ever](paused-gateway-hung-the-client.md)
- [A plain folder froze once a repository appeared in it](plain-folder-freezes.md)
- [A plain folder with a `.gitignore` couldn't be pushed under `GIT_LITERAL_PATHSPECS`](pathspec-variables-fail-a-push.md)
- [A private repository decided which owner a count listed](private-repository-breaks-a-tie.md)
- [A private repository turned public by moving](private-repository-moves-and-turns-public.md)
- [A process on another store lost pushes, and gave up whole data](process-on-another-store.md)
- [A proxy's own 200 passed for Spur's](proxys-own-answer.md)
- [A push just after a clone stopped `spur up` from following the folder](push-stops-a-follower.md)
- [A push of 100 kB that named stored files took 2 GB](push-of-ids-takes-gigabytes.md)
- [A push was called searchable while no shard had it](searchable-before-any-shard-has-it.md)
- [A push's long paths were in no budget](long-paths-of-a-push-were-uncharged.md)
- [A quoted bracket hid wide classes](quoted-bracket-hid-wide-classes.md)
- [A recovered cluster was replaced by a new, empty one](new-cluster-after-a-recovery.md)
- [A recovery with no loss showed a replaced commit again](recovery-shows-a-replaced-commit.md)
- [A refill made shards missing](a-refill-made-shards-missing.md)
- [A refill was reported as lag](a-refill-was-reported-as-lag.md)
- [A remote closed, and its repository stayed public](closed-remote-stays-public.md)
- [A rename gave one repository's readers to another's code](rename-to-a-lines-name.md)
- [A rename that landed unanswered split a repository](unanswered-rename-splits-a-repository.md)
- [A renamed plain folder was refused, though it had all of its repository's paths](renamed-folder-is-not-followed.md)
- [A renamed repository was left behind](renamed-repository-left-behind.md)
- [A replica moved before the next had tried a pending push, and took its last copy](a-replica-moved-before-the-next-had-tried-a-push.md)
- [A replica that came back whole healed nothing](a-returning-replica-healed-nothing.md)
- [A replica was dropped though it alone had a pending push](dropped-replica-had-a-pending-push.md)
- [A repository inside another, or under a hidden folder, was left out unsaid](nested-repositories-are-left-out.md)
- [A repository that was named with --repo was doubled](named-repository-is-doubled.md)
- [A repository was deleted while another source still had it](withdrawn-while-another-source-has-it.md)
- [A restore overwrote an older backup](restore-overwrites-a-backup.md)
- [A restore reopened a repository whose remote had closed](restore-reopens-a-closed-remote.md)
- [A restore that overlapped a backup lost repositories](restore-races-a-backup.md)
- [A restore without the records brought back a choice that had ended](restore-and-lost-records.md)
- [A restored cluster overwrote a later backup](backup-overwrites-a-later-one.md)
- [A retry undid a revocation](retry-undoes-a-revocation.md)
- [A returning machine removed the last good copy of a shard](a-returning-machine-removed-the-last-copy.md)
- [A reused folder went to the repository that `--repo` once made of it](reused-folder-joins-a-named-repository.md)
- [A revocation answered 200 and ended nothing](revocation-ends-nothing.md)
- [A revoked token failed the pushes of valid ones](revoked-token-fails-valid-pushes.md)
- [A revoked token read private code while the leader applied the revocation](revoked-token-reads-while-the-leader-applies.md)
- [A rollback of all but the shards' disks could undo a revocation](rollback-stays-hidden.md)
- [A rollback of under 30 s passed for a restart](short-rollback-goes-unnoticed.md)
- [A salvage dropped content that a push named](a-salvage-dropped-content-that-a-push-named.md)
- [A search for a blob never ended](a-search-for-a-blob-never-ended.md)
- [A search's time spelt out private code](time-spells-out-private-code.md)
- [A search's time tells of code that was once readable](time-tells-of-withdrawn-code.md)
- [A search's time told of a repository while it was withheld](time-tells-of-a-withheld-repository.md)
- [A caller who published a guess could multiply the time that hidden files take](a-published-guess-multiplied-the-gap.md)
- [A second recovery left a catalog that never started](second-recovery-never-starts.md)
- [A second window kept its results after the token had ended](other-window-keeps-results.md)
- [A second zstd frame had no budget](a-second-zstd-frame-had-no-budget.md)
- [A short outage stopped `spur up` from following for minutes](short-outage-stops-the-follower.md)
- [A short trial alone admitted an export near the limit](a-short-trial-admitted-an-export.md)
- [A silent connection held up an etcd member's stop](a-silent-connection-held-up-etcds-stop.md)
- [A slash alone did not qualify a name](slash-did-not-qualify-a-name.md)
- [A slow checkpoint condemned a good database](torn-copy-condemns-database.md)
- [A silence began anew every five seconds](a-silence-began-anew.md)
- [A slow gateway blamed the shards](a-slow-gateway-blamed-the-shards.md)
- [A slow reader cut its own page short](a-slow-reader-cut-its-page-short.md)
- [A slow store got pushes refused, and the catalogs were blamed](slow-store-is-blamed-on-the-catalogs.md)
- [A slow sync put an older commit over a newer](slow-sync-puts-an-older-commit-back.md)
- [A small page outlasted its timeout](a-small-page-outlasted-its-timeout.md)
- [A small push waited for large ones' uploads](a-small-push-waited-for-large-uploads.md)
- [A snapshot of the store's disk passed for the store](snapshot-passes-for-the-store.md)
- [A snapshot that was swapped in during a stop ended closed](a-snapshot-ended-closed.md)
- [A sparse clone, or a `.git` that was moved in, took a plain folder's readers](sparse-clone-takes-a-plain-folders-readers.md)
- [A split used up the room for files](a-split-used-up-the-room-for-files.md)
- [A store whose archive had yet to begin passed for an old snapshot](a-store-without-an-archive-passed-for-a-snapshot.md)
- [A stalled replica got a search 429 from an idle cluster](a-stalled-replica-gave-429.md)
- [A status panicked on a gateway that had no map](status-panics-on-a-new-gateway.md)
- [A stopped start forgot to drain the dropped processes](stopped-start-forgets-fewer-nodes.md)
- [A store that refused a connection was blamed on the server](a-refused-store-was-blamed-on-the-server.md)
- [A store that was swapped took pushes for 10 seconds](swapped-store-takes-pushes.md)
- [A suggestion lost its scope](suggestion-loses-scope.md)
- [A sync that couldn't start left closed remotes public](failed-start-leaves-closed-remotes-public.md)
- [A sync that was stopped forgot what it had pushed](stopped-sync-forgets-its-push.md)
- [A team's answer didn't say that its new member was held back](team-answer-hides-a-wait.md)
- [A team's answer had no `pending`, and its new member was still held back](a-join-is-answered-while-its-member-waits.md)
- [A token that can only push confirmed guesses at a private file](push-token-confirms-guesses.md)
- [A URL with a user's name and no password failed](user-without-a-password.md)
- [A used link signed in again after a recovery with a loss](used-link-works-after-a-recovery.md)
- [A used link told a signed-in user that they were not](used-link-says-not-signed-in.md)
- [A version could name other settings after a rollback](version-outlives-a-rollback.md)
- [A write to one team was redirected to another](team-write-redirected.md)
- [A wrong token got 429, and not 401](a-wrong-token-got-429.md)
- [A zstd frame with the longest header was refused](the-longest-zstd-header-was-refused.md)
- [After `git init`, any repository got a plain folder's readers](git-init-handed-readers-on.md)
- [After a large push, one lost machine left shards missing](slower-twin-leaves-no-spare.md)
- [After a machine's name changed, a renamed repository was doubled](new-machine-name-doubled-a-repository.md)
- [After a rename, a hook made a second repository](hook-made-a-second-repository.md)
- [After a short fault during an import, shards stayed missing until it ended](import-keeps-shards-missing.md)
- [After a sign-out, Back showed the last user's query](back-shows-the-last-users-query.md)
- [After a stop for a rollback, the newer copies were refused too](newer-copies-are-given-up.md)
- [After an upgrade, a new repository still got the old readers](upgrade-gave-old-readers.md)
- [An abandoned deletion or push landed on top of a repeated push](abandoned-write-beats-a-repeated-push.md)
- [An abandoned push landed after its repository was made public](abandoned-push-lands-after-a-grant.md)
- [An abandoned rename took a later push with it](abandoned-rename-takes-a-later-push.md)
- [An abandoned write created a repository after a 404](a-404-held-nothing-off.md)
- [An absence lost the admin's settings](absence-loses-settings.md)
- [An agent couldn't open a path that isn't UTF-8](agents-could-not-open-a-path.md)
- [An entry of 8a4a678 folded differently after the upgrade](an-older-entry-dropped-its-links.md)
- [An escaped slash kept its backslash in quoted text](slash-in-quoted-regex.md)
- [An etcd disk from before a recovery overwrote the other two](etcd-disk-from-before-a-recovery.md)
- [An etcd member crashed as it stopped](an-etcd-member-crashed-as-it-stopped.md)
- [An export changed a request in flight](an-export-changed-a-request-in-flight.md)
- [An export gave one path another's lines](export-gives-another-paths-lines.md)
- [An export's cursor took gigabytes](an-export-cursor-took-gigabytes.md)
- [An object that the store failed to give blocked its own repair](unread-object-blocks-repair.md)
- [An old copy of etcd blamed the store, and never named `spur recover`](old-etcd-blames-the-store.md)
- [An oversized file that an earlier release had turned empty stayed so](upgrade-keeps-moved-oversized-file-empty.md)
- [An oversized file that was moved by its id turned empty](moved-oversized-file.md)
- [An ssh URL with its own port kept a repository public](ssh-port-kept-a-repository-public.md)
- [An unrelated folder with a clone in it made a retired repository private](divided-folder-changes-a-retired-repository.md)
- [An upgrade during a remote's outage left its repository private](upgrade-during-an-outage.md)
- [An upgrade took an old copy of the store](upgrade-takes-an-old-copy-of-the-store.md)
- [Another port of the host got the session](cookie-goes-to-other-ports.md)
- [Another pusher's private repository turned public when it moved](anothers-private-repository-turned-public.md)
- [Another spelling of an argument or an address made sync forget](records-keyed-by-spelling.md)
- [Back showed results after access had gone](back-shows-withdrawn-results.md)
- [Bodies took unbounded memory](bodies-took-unbounded-memory.md)
- [Cached slices kept whole bundles](cached-slices-kept-whole-bundles.md)
- [Classifying a small file took quadratic time](classifying-took-quadratic-time.md)
- [Content that healed a repository was in no store](refilled-content-was-in-no-store.md)
- [Content that was split between twins healed nothing](content-split-between-twins-heals-nothing.md)
- [Damaged repositories past 1,000 weren't counted](damaged-list-is-cut.md)
- [Definitions after a comparison in a template were missed](definitions-after-a-comparison-were-missed.md)
- [Deleted content outlived an audit](deleted-content-outlived-an-audit.md)
- [Deleted objects made the archive's listing time out](archive-listing-times-out.md)
- [Dropping old reader lists stalled all writes](old-reader-lists-stall-writes.md)
- [During an upgrade, `symbol:` lacked files and was called complete](symbol-lacks-files-during-an-upgrade.md)
- [Each colleague's search rebuilt the sight of the same files](sights-were-rebuilt-for-each-colleague.md)
- [Idle connections locked others out](idle-connections-locked-others-out.md)
- [Ignored files were indexed beside a repository, or through a link](rules-above-a-folder-dropped.md)
- [Indexing a run's paths took memory without bound](indexing-paths-filled-memory.md)
- [Just after a recovery, a catalog said that etcd was lost](catalog-calls-etcd-lost-after-recovery.md)
- [Lag went unreported after a restart, if clocks differed](skewed-clock-hides-lag.md)
- [Large pages held twice what they were charged](slow-readers-of-pages-outgrew-their-charge.md)
- [Large pushes deadlocked](large-pushes-deadlocked.md)
- [Large pushes that had only begun held up small ones](slow-first-chunks-held-up-small-pushes.md)
- [Large uploads outgrew their budget](large-uploads-outgrew-their-budget.md)
- [Links in a work tree that had lost its `.git` hung the push](links-in-a-former-repository.md)
- [Lists of repositories hid lag, and were stale](lists-hide-lag.md)
- [Long lines filled the temporary folder](long-lines-filled-the-temporary-folder.md)
- [Long paths filled a shard process's memory](long-paths-filled-memory.md)
- [Long-running commands sent the admin token to a stopped cluster's port](token-goes-to-the-old-port.md)
- [Lost records were not all made good](lost-records-were-not-made-good.md)
- [More lines failed for a file with a newline in its name](newline-in-a-name-hides-lines.md)
- [Naming an ignored folder dropped all of the rules above it](ignored-folder-drops-all-rules.md)
- [New code at an old path followed the old repository's rename](new-code-follows-an-old-rename.md)
- [Null readers kept all readers](null-readers.md)
- [Of two overlapping pushes of one commit, the slower lost its attributes or source](twin-push-drops-its-attributes.md)
- [On Garage, one bad block cost a backup its catalog and the spare](backups-spare-shares-its-blocks.md)
- [On S3, a bad bit that nothing needed stopped every backup](one-bad-bit-on-s3-stops-backups.md)
- [One bad bit cost a restore from S3 a whole bundle](restore-from-s3-lost-a-whole-bundle.md)
- [One bad bit in a member's head made it diverge unseen](bad-head-in-one-etcd-member.md)
- [One bad bit in one etcd member stopped a catalog](one-bad-etcd-member.md)
- [One damaged repository keeps deleted content](one-damaged-repository-keeps-deleted-content.md)
- [One damaged repository stopped every backup](damaged-repository-stops-backups.md)
- [One endpoint that served another bucket lost pushes](one-endpoint-serves-another-bucket.md)
- [One entry from a wrong clock deleted live tokens](wrong-clock-deletes-live-tokens.md)
- [One shared file name let an unrelated folder replace a wide repository](one-name-passes-for-a-wide-folder.md)
- [One token took every place for pushes](one-token-took-every-place-for-pushes.md)
- [One token's slow large pushes could hold all of the pool](slow-large-pushes-hold-the-pool.md)
- [One token's slow large pushes shut out all others'](slow-large-pushes-shut-out-other-tokens.md)
- [One view of the page showed two commits](page-shows-two-commits.md)
- [Other refs were taken for a branch](other-refs-taken-for-a-branch.md)
- [Plain folders froze once the repository beside them was cloned again](plain-folders-froze-beside-a-new-clone.md)
- [Pushes that trickled kept other tokens' pushes out](trickling-pushes-kept-their-memory.md)
- [Pushes waited for each other's zstd windows](zstd-windows-made-pushes-wait.md)
- [Queries of 10 to 80 times the share were never refused](broad-queries-were-never-refused.md)
- [Queries of many regexes took gigabytes in a shard process](cached-queries-kept-their-automata.md)
- [Queries well within the share were refused as too broad](affordable-queries-were-refused.md)
- [Raising a full etcd's quota made shards missing](restart-on-a-full-etcd-loses-shards.md)
- [Raw gave a newer text than the screen's](raw-gives-newer-text.md)
- [Reads of a large team had no budget](reads-of-a-large-team-had-no-budget.md)
- [Rebuilding a shard's locations read every tree](lost-locations-read-every-tree.md)
- [Refills that failed downloaded every kept bundle at each try](refills-downloaded-every-kept-bundle.md)
- [Refusals followed the clock on a busy machine](refusals-followed-the-clock.md)
- [Replacing a large team stalled all writes, and could take 4 GB in every catalog](large-team-stalls-the-catalog.md)
- [Reports went back alone to a silent gateway](reports-return-alone.md)
- [Requests waited for each other's room](requests-waited-for-each-others-room.md)
- [`rm -rf` of a followed folder published its ignored files](deleted-folder-publishes-ignored-files.md)
- [Searchable content couldn't be named by id just after a loss](searchable-content-is-refused-after-a-loss.md)
- [Short pushes took gigabytes in a gateway](small-pushes-took-gigabytes.md)
- [Short-lived files stopped every push of a plain folder](short-lived-files-freeze-a-folder.md)
- [Silent requests were never closed](silent-requests-were-never-closed.md)
- [Slow readers got everyone refused](slow-readers-refused-everyone.md)
- [Small pushes waited for large ones' cores](small-pushes-waited-for-large-ones-cores.md)
- [Someone who joined a team read a secret whose removal was acknowledged](joining-a-team-shows-a-replaced-commit.md)
- [`spur adopt-store` took the folder of a cluster that was running](a-running-cluster-adopts-a-store.md)
- [`spur backup --verify` forgot a bad file that it couldn't replace](verify-forgets-a-bad-file.md)
- [`spur backup --verify` passed a backup that it couldn't mend](verify-passes-a-bad-backup.md)
- [`spur recover` called nothing missing beside a later disk](recovery-ignores-a-later-disk.md)
- [`spur recover` ran beside a cluster whose leader had just stopped](recover-beside-a-stopped-leader.md)
- [spur repo create could replace another's settings](create-replaces-settings.md)
- [spur up stopped following after its token was rotated](up-stops-after-token-rotation.md)
- [spur up trusted its own memory](up-trusts-its-memory.md)
- [`spur up` took a divided folder whole again](up-revives-a-divided-folder.md)
- [`spur up` took over a folder that was pushed with its repositories](up-takes-over-a-named-folder.md)
- [Status allowed stopping the last twin](status-allows-a-second-stop.md)
- [Stopping all machines at once often wasn't a clean stop](stop-of-all-machines-is-not-clean.md)
- [Stored paths add up in a shard process's memory](stored-paths-add-up-in-memory.md)
- [Sync mirrored its own clones](sync-mirrors-its-own-clones.md)
- [The admin token went to whatever took the gateway's port](token-goes-to-the-gateways-successor.md)
- [The cluster couldn't read the note of a backup that root ran](roots-note-is-never-read.md)
- [The cluster started on a rollback that its shards had noticed](rollback-that-shards-noticed.md)
- [The collector's pace multiplied a burst](the-collectors-pace-multiplied-a-burst.md)
- [The ends of unread pages were in no budget](ends-of-pages-had-no-budget.md)
- [The first push after `spur adopt-store` got 503](first-push-after-adopting-a-store.md)
- [The hook did nothing if it couldn't write its log](hook-dies-without-its-log.md)
- [The hook gave an emptied repository's readers to another](hook-takes-an-emptied-repository.md)
- [The link of spur up was the admin token](link-holds-the-admin-token.md)
- [The next backup after a loss removed the last good copy](backup-removes-the-last-good-copy.md)
- [The only admin token outlived its line](only-admin-token-outlived-its-line.md)
- [The page saved an export after a sign-out](export-outlives-a-sign-out.md)
- [The page's totals were of another commit than its list](totals-of-another-commit.md)
- [The readable list skipped a renamed repository](list-skips-renamed.md)
- [The refusal of a token could outlast a search's timeout](the-refusal-of-a-token-outlasted-the-timeout.md)
- [The size of private code changed a stranger's answer](private-size-changes-an-answer.md)
- [The status counted a replica that was about to be dropped](status-counted-a-replica-about-to-go.md)
- [The status said nothing of a stale backup](status-hides-a-stale-backup.md)
- [The upgrade took a folder for divided that never was, and missed one that was](upgrade-divides-a-whole-folder.md)
- [The word prototype gave a Go definition a wrong owner](prototype-gave-a-wrong-owner.md)
- [Tool calls took gigabytes](tool-calls-took-gigabytes.md)
- [Twins that each lack another lost bundle waited for each other](twins-wait-for-each-other.md)
- [Two hosts under one name lost repositories with the same id](two-hosts-share-an-id.md)
- [Two kinds of broken connection were not retried](broken-connection-not-retried.md)
- [Two ssh accounts' repositories were one source](two-ssh-accounts-are-one-source.md)
- [Two terms were read as one regex](two-terms-one-regex.md)
- [Two uses of a link at one instant both signed in](link-signs-in-twice.md)
- [Under a machine's new name, a divided or emptied folder was passed over](new-machine-name-passes-over-folders.md)
- [Under a new host name, a work tree without its `.git` was published](new-host-name-and-lost-git-folder.md)
- [Uploads of the largest files killed a gateway under a cap](the-largest-files-outgrew-a-gateway.md)
- [Verification gave no verdict on a large cluster](verify-gives-no-verdict.md)
- [Verification passed a destroyed tree](verify-reads-its-cache.md)
- [What a search's time still told of code that was never readable](time-tells-a-little-of-private-code.md)
- [When owners' ids ran out, revocations were refused](last-owner-id-stops-revocations.md)
- [While a list was absent, nothing turned private](absent-list-closed-nothing.md)
- [With a Garage host down, a listing behind many deletes still failed](dead-store-host-hides-a-slow-listing.md)
- [With one of Garage's hosts down, a backup failed when an object was collected under it](backup-fails-with-a-store-host-down.md)
- [With the catalog paused, a search outlasted its timeout](paused-catalog-outlasts-the-timeout.md)
- [Without its record, a named line took another repository's readers](line-took-readers-after-three-steps.md)
- [Work outside the queue failed searches](work-outside-the-queue-failed-searches.md)
- [Work that wasn't charged starved other searches, and cut its own short](uncharged-work-starves-others.md)
- [Writes that landed late passed for proof that a backup was current](late-writes-prove-a-backup.md)
