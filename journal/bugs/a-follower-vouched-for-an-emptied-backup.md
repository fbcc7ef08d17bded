# A follower vouched for a backup that had lost its objects

**Found by** a model that tested backups and recoveries.

**How it showed.** A destination was emptied once. The status went on saying "following, 2 s behind", and a restore gave one of four repositories.

**Cause.** The follower trusted its first listing for ever. It listed the marks in each round, but only for other runs' marks.

**Fix.** No round leaves a receipt until its own marks reach its last state, and a few objects have been found. Each base lists the destination first, compares that with all that it counts as copied, and shares only files that are listed. After any loss the follower makes a whole backup, also if only the marks are gone.

**Tests.** `TestAFollowerCopiesAgainWhatItsDestinationLoses`, with five kinds of loss.

**Cost.** Six small requests in a round, and a second listing for each base. A loss of a few objects shows only at the next base. While the follower copies again, the status shows a growing lag, and not that the backup is broken.
