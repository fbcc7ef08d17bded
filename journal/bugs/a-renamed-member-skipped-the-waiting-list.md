# A GitLab member who awaited approval could read, if they were renamed during a pass

**How it showed.** Its author had noted it, and a model that audited the stated limits listed it. A mock now shows it.

**Cause.** The waiting list gives names and no ids. It was read after the projects' rows, which had the old name.

**Fix.** It is read before the rows too. That still missed someone who both joined the list and was renamed meanwhile. So the rows are read again if the list has gained a name, and after three such tries each project is read by REST.

**Cost.** One more request in each pass for each top-level group, and one for each hundred projects when a list grows just then.

**Tests.** `TestProjectsThatAreReadInBatchesAdmitExactlyThoseWhoCanRead`.
