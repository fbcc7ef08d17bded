# `spur access explain` said that a waiting reader can read

**How it showed.** A model that tested access granted a private clone with an unpushed commit. The command said that ann can read it, while she got 404.

**Cause.** It looked only at the settings.

**Fix.** It says that the repository is withheld, and what it waits for.

**Cost.** None.

**Tests.** `TestAGrantSharesNoUnpushedCommit`.
