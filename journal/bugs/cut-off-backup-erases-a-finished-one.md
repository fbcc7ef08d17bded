# A backup that was cut off erased objects of a finished one

**How it showed.** A model that read the code found it, and showed it on a mock. One run overtook another and exited with 0. The slower one's write of a bundle was then cut off, and the backup lacked that bundle. Garage was [later seen to do so](stand-ins-were-lost-or-ignored.md).

**Cause.** Runs that overlap write the same names. On Garage, a second write that is cut off can erase the first.

**Fix.** A run names its objects in a note before it writes them, and then looks for a newer mark. A run that has stored its mark reads the notes, and copies what they name under names of its own. Restores read those stand-ins. Folders need none of this.

| Also weighed | Why not |
|---|---|
| A lock with a lease | A write that is held up outlasts any lease, and each killed run would make the next one wait |
| Look for the object just before each write | It only narrows the window |
| Give every copy a new name | A backup would no longer be a store, which `spur move` and earlier releases rely on |

**Test.** `TestABackupThatIsCutOffErasesNothingOfAFinishedOne`, `TestABackupWritesNothingThatAFinishedOneHasCopied`.

**Cost.** Three more requests for each file of a checkpoint, and for every 256 other objects. What a failed run had named is stored twice for up to a week. A run that is suspended for longer than that isn't guarded against, and nor is one of fed33ff0.
