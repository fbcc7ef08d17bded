# An older `spur` dropped a source's trust, failed for good, or opened nothing

**How it showed.** A model that tested upgrades pushed with 5d20ddae's `spur`. With `--repo` it ended the admin's trust, and the next push published the origin's secret. Without, it was refused in a trusted repository. And what it shared stayed unreadable, in answers that claimed to be complete.

**Cause.** Trust was a part of the origin that each client sent back, and the server couldn't tell a client that vouches from one that doesn't.

**Fix.** [The catalog keeps the trust](../evidence-for-readers.md), and ignores it when it compares origins. A push that states no evidence is told to upgrade. The reproducers now allow format 8, and accept that error. An earlier one, of a repeated take-over, now states evidence.

**Cost.** A program that names a source in its pushes to a shared repository must add `evidence`.

**Tests.** `TestTrustOutlastsAClientThatKnowsNothingOfIt`, `TestAPushThatStatesNoEvidenceIsToldToUpgrade`.
