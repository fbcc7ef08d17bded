# A hidden branch was opened after its host's outage

**Found by** a model that tested the earlier fixes.

**How it showed.** A public mirror's host answered 404, and then 503 to strangers only. When it was back, anyone could search a branch that needs a login, until the same pass deleted it.

**Cause.** The repository was private during the outage, so it got every ref, though it was due to reopen.

**Fix.** Such a repository gets no ref until a stranger's request has had an answer.

**Test.** `TestARepositoryThatWillReopenGetsNoUncheckedRef`.

**Cost.** Its refs wait, and the pass fails, while the host gives strangers no answer.
