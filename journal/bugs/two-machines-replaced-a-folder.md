# Two machines replaced a folder

**Found by** a model that tested pushing and mirroring.

**How it showed.** One machine's push replaced another's files.

**Cause.** Any plain folder passed for any other at its path.

**Fix.** It must be the same folder, or have most of the files.

**Test.** `TestAnotherMachinesFolderMustHaveMostOfTheFiles`.

**Cost.** Not measured.
