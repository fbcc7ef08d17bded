# An old record kept a URL from being mirrored

**Found by** the mirror's random test, at seed 3285, once another change had shifted its draws. We didn't check whether a release had it.

**How it showed.** A repository had moved from one listed URL to another, and a new one had taken the first. Every pass then failed for the first URL with "another source", and it was never mirrored. Nothing leaked.

**Cause.** The first URL's record remembered the repository by its id, so both targets claimed it.

**Fix.** A record has no claim on a repository that the target at its present origin has under that name. Its URL then starts anew, under its own name.

**Test.** `TestRandomHistoriesLeakNothingAndLoseNothing`, in the stress tier.

**Cost.** None that we know of.
