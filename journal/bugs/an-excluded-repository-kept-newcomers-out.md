# An excluded repository kept newcomers out

**How it showed.** With `spur sync --permissions --exclude`, nobody could join a team that read a repository which was indexed already and then excluded. A new account got no access at all, and `--once` waited for half of the lease. A tester found it by reading the code, before any release.

**Cause.** A grant waits for a job of each repository that it opens. An excluded repository's job returned before it told the pass of permissions that it had ended.

**Fix.** It now counts as a repository that can't be fetched. It keeps its earlier readers and still loses them, and the team's other repositories open. It can't take new readers, since its host may have rewritten a secret out of it.

**Test.** `TestAnExcludedRepositoryLosesReadersAndKeepsNoNewcomerOut`, which hung before.

**Cost.** A pass reports such a repository as a failure while it lacks readers, until `spur repo delete`.
