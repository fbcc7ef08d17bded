# Recoveries that ran at once lost a catalog's writes

**Found by** a model that ran `spur recover` on three machines at once, though the manual says "in turn".

**How it showed.** A repository was made private while the store was down. All three runs exited with 0, and it was public again, in 3 of 3 tries.

**Cause.** Each run listed the archive before any had stored its seed. The seed with the highest epoch won, and that was the one of the machine with no catalog.

**Fix.** A run lists the archive again after its seed. If another's seed has come meanwhile, it deletes its own and fails. Run again, it weighs the one that stayed.

**What stays open.** A run that is interrupted between its seed and that deletion leaves the seed in force, and when run again weighs only that. The same model showed it in 3 of 3 tries, just before the release, and no fix was tried.
`TestAnOverlappingRecoveryThatIsInterruptedLosesNoWrite` is marked as expected to fail.

**Test.** `TestARecoveryThatOverlapsAnotherLosesNoWriteOfThatOnesDisk`.

**Cost.** One listing of the archive.
