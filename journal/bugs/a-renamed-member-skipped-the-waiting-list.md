# A GitLab member who awaited approval could read, if they were renamed during a pass

**How it showed.** Its author had noted it, and a model that audited the stated limits listed it. A mock now shows it.

**Cause.** The waiting list gives names and no ids. It was read after the projects' rows, which had the old name.

**Fix.** It is read before the rows too. Someone who both joins the list and is renamed within one pass is still missed, until the next.

**Cost.** One more request in each pass for each top-level group.

**Tests.** `TestProjectsThatAreReadInBatchesAdmitExactlyThoseWhoCanRead`.
