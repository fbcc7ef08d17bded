# Checking shared masks and unconfirmed clones

A model that wrote none of the changes after c81d0b10 read them for their assumptions, and tried those on the real programs, on a busy machine.
Reading and aimed cases found every fault below, and the random runs found none.

## What broke

| Fault | How it was shown | Outcome |
|---|---|---|
| `spur push --repo` also opened a clone's unpushed branch that an earlier push had selected | Two of 22 cases of everyday git, on `spur up` | [Mended](bugs/a-grant-shared-unpushed-commits.md) in 4facb544 |
| After its upgrade, `spur up` never marked the private clones that it had pushed before the finish. A grant then shared their unpushed commits until its next look at the server | From 5d20ddae's own binary | Mended with it. The mark comes within 30 s of the finish |
| Gitea's sweeps missed a private repository that was transferred, or whose code was turned off | Only read | Mended in 6191a1a9 |
| A split that just fits takes the room that quotas go by. A lone owner's pushes of one file then get `too_large` | Four shards filled 60 to 65% of a disk of about 220 MiB. In three of seven runs, 17 to 34 of about 70 pushes in 40 s were refused. So were 16 in one of six runs of c81d0b10, and none with no split | Left, and listed |

A parent and its halves hold the same data, and the room seems to count both. Counting the parent as free would admit pushes into space that isn't there yet, so the split should leave more instead. That wasn't built.

## What held

| Aim | Commit | What was done | Result |
|---|---|---|---|
| Every promise | b41ffe24, 91c8409d, a3a191b1 | Seeds 70441, 70551 and 70661: 684 kills, pauses, cuts, wipes and rollbacks on six shapes of cluster | No broken promise |
| The upgrade from 5d20ddae | The same | Forwards and back, and to the finish, with three new seeds each. Its etcd members were witnesses beside the new ones | No broken promise, and no failed request |
| Recoveries under the checker | The same | Six campaigns of eight kinds of loss | Five ended with no broken promise. One stopped early: see below |
| Shared masks and scopes | ee17fff9, 91c8409d | 16 users in five teams, 61,000 mostly private files, and six callers at once, between pushes, grants, removals and deletions. A third of the searches were at old snapshots, and many had `ref:`, `lang:`, `path:`, `org:` or `repo:` | All 5,400 exports and exact counts equalled a model's, with 2.3 million locations. Each first page had c81d0b10's order |
| The audit of suspects | a3d05e84, with the first mend | 480 pushes, deletions and changes of access, with shared blobs and refs, through a split, a kill and a pause | At each of eight rests the shards held just the live blobs within 6 s, and exports were exact. In the end they held none |
| Races of private pushes | The same | For 70 s, two pushers with all refs and a history, beside grants, removals and 311 steps of git | None of 3,936 searches found an unpushed commit |
| The DFA and the planner | ee17fff9 | 1,812 random regexes in content and paths, with folds beyond ASCII and 104,503 matching long lines | Files, lines and ranges equalled those of Go's `regexp`. Of a long line only the first range was compared |
| Earlier releases | b41ffe24 | `test/upgrade` with the binaries of fed33ff0, d26cf91, 688d9fc, 8a4a678 and 3d6f28c, on Garage | Every bucket, backup, recovery and sync opened whole. 3d6f28c has no backups or recoveries |
| Nine old reproducers that no longer ran | 91c8409d | Fitted to quotas, trust, five members of etcd, nftables and git 2.56 | Eight pass. The split's is above |

**The campaign that stopped.** Seed 70442 spoilt a bundle, and later put an old copy of the store back. The catalog rightly refused that copy, but for the bundle that it lacks, and the test accepts only the refusal that names a shard process. It wasn't run again.
Seed 70772 stopped in the same way at 799ffa11, where seed 70771's random faults, rolling upgrades and recoveries broke no promise. The test now also accepts the refusal for an object that it has itself destroyed, if the catalog has found the rollback first, as a second reader advised.

**Earlier releases' tests had aged.** They expected another wording of a refusal, and cursors that outlast two upgrades, which get a clean 410. Both were fitted.
Under a load of 490, two of 3d6f28c's twelve cases still failed: it had discarded the catalog's database, and was killed before it had restored one. Today's release rebuilt that and answered rightly, but the test forbids a rebuild.

**Mistakes of the check itself.** The first oracle of regexes forgot that a term also matches paths. One fitted reproducer counted pooled buffers as heap, and another took the reserve of memory for the disk's, and so passed on a disk a third full.

## Only read

- The leader's marks of staged pushes, skipped pins, inquiries about a lost process, and the hint's searches ran in the clusters above, but had no aimed fault.
- Tokens and exports that age by the log. No process ran with a wrong clock.
- GitLab's members by GraphQL, and Gitea's rechecks.
- A recovery passed over a claim that it hadn't seen, if its own disks were past that epoch. That takes two runs at once, of which one has a disk of a generation that the store lacks. It wasn't tried, and the rule now goes by markers alone.
- How a caller's lists are divided into groups depends on other callers, and so does some of the work. That work is spent and never charged. Charges weren't compared.

## Tests that changed

| Test | Verdict |
|---|---|
| `TestNoReaderGainsFromAGuess` | Stricter: a repository that a push opens must have a commit that its origin lists |
| `TestAWrongClockDeletesNoLiveToken` | As strict. Its live token now outlasts the log's two hours, and a spent one must be refused and kept |
| The detours' tests | As strict. `returnZone` is as it was |
| `TestListsWithTheSameHashShareNothing` | Gone with the hashes. Its successor, and three more callers in the test of kept masks, cover the sharing that replaced them |
| `TestAFullShardIsAuditedOnlyEveryFewMinutes` | Gone with the pause that it tested |
| The scans' turns, the leader's, the pacing's, the planner's, the survey's limit and the pasted messages | As strict or stricter. They follow new calls, rates and cases |
| `TestSteppingThroughARandomHistoryGivesTheWhole` | Its two sizes had been swapped, so CI now has six seeds in place of one |
| `TestASmallScopeCostsNoMoreForItsFilesCopiesElsewhere` | Weaker, though it is newer than c81d0b10. Its successor bounds the work by the candidates outside the scope, and no longer by the copies |
