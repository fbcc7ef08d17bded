# The next backup after a loss removed the last good copy

**How it showed.** A segment went bad in the store, and its only replica's disk was lost. The backup had the damaged repository whole. The next scheduled run removed that and exited with 0,
and a restore then lacked the repository. Found by a tester of operations; 688d9fc has it too.

**Cause.** A run pruned by the newest state alone.

**Fix.** A run keeps every earlier mark from before the last epoch at which a repository that is still damaged was marked so, and every object that was begun by then.
`spur backup` and `spur recover --from` name those states, and `--from-epoch` restores one, by hiding the other marks. No format changes.

A second tester broke the first version with two runs that overlap. The slower one chose what to keep among the marks that it had seen when it began, and so removed the objects of a state that the other had stored since.
A run now goes by the marks that it lists just before it prunes, and prunes nothing if one of them is later than its own.
If it finds such a mark just before it stores its own, it goes on to a later state, since its objects may be gone. It does that once: a third tester kept a slow run going for 100 seconds with quicker ones,
so a run that is overtaken again ends, and leaves the other's state (`TestABackupEndsThoughOthersKeepOvertakingIt`). A store has no lock, so a run that stalls between that look and its write, across both a loss
and another whole run, can still leave a state that is named and can't be restored. The other states are unharmed. `TestABackupThatIsOvertakenAsItStoresItsMarkLeavesOnlyStatesThatRestore` is expected to fail.

| Other ways | Why not |
|---|---|
| Refuse the run, or keep only the old state | One damaged repository would stop the backups of all others, and of revocations |
| Keep only the last state before each repository's damage | One that is healed and damaged again between two runs is damaged in that state, and whole in an older one |
| Go by the log's last loss | While one repository stays damaged, each later loss would keep one more state, though it was healed at once |
| Open each earlier catalog, to see just which repositories and objects it has | It would download a catalog for each state in each run, to save some room |
| Have the operator delete the later marks | That gives up the newest backup to read an older one |

**Test.** `TestABackupKeepsAnEarlierStateWhileARepositoryThatIsWholeInItIsDamaged`, `TestARestoreOfAnEarlierStateFailsIfThatIsRemovedMeanwhile`, `TestABackupThatAnotherOvertakesLeavesTheStateFromBeforeALoss`, and with real processes `TestABackupAfterALossStillRestoresTheStateBeforeIt`.

**Cost.** While a repository is damaged, a destination takes up to one more backup's room for each run that followed a new loss, and keeps deleted code that long. A state is kept even if the repository is younger than it.
`--verify` doesn't read what only an earlier state needs, which the store no longer has to replace it with. One more flag.
