# A replica on a full disk took memory without bound

**How it showed.** A model that tested storage pushed forks by blob id, beside one full disk. That process grew by 190 bytes a file, to 474 MiB.

**Cause.** Staging stopped only for text that waited in memory, and not for runs.

**Fix.** It also stops at 24 MiB of pushes' runs. All of a replica's runs in memory, those of refilings too, stay under 128 MiB.

**Cost.** None while the disk keeps up.

**Test.** `TestLocationsWaitForAFullDiskInBoundedMemory`.
