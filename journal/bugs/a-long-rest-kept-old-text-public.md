# A long rest kept a deleted file public

**Found by** a model that tested `spur up` on real processes.

**How it showed.** Beside 300 idle clones on a busy machine, a file that was deleted from a public folder stayed searchable for 165 s. The promise is a minute.

**Cause.** A follower rests twenty times as long as its look took, and a withdrawal needs two looks.

**Fix.** A rest is broken every 15 s for the plain folders alone. Capping the rest would have spent most of a core on a thousand clones.

**Tests.** `TestOldTextLeavesDuringALongRest`.

**Cost.** Each plain folder is listed every 15 s, however large it is. A single look or upload that takes over half a minute still delays a withdrawal.
