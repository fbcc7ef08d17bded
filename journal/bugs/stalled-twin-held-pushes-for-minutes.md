# One stalled disk held a repository's small pushes for minutes

**Found by** a model that tested stalled disks.

**How it showed.** One twin's disk stalled. Of three small pushes to one repository, the first was searchable after 31 s, and the second after 271 s.

**Cause.** A push waits for a twin for eight times what its first replica took. The time that it had spent behind the earlier push passed for that.

**Fix.** A light push's wait for its twins runs while it is behind others. For a heavier one, time spent on earlier pushes' twins, or on a refiling, isn't multiplied.

**Test.** `TestAStalledTwinsWaitIsNotMultipliedAlongARepositorysPushes`. On a frozen disk, all three pushes are now searchable after 32 s.

**Cost.** The leader looks at light pushes that follow others too. A new leader still multiplies the time before its term.
