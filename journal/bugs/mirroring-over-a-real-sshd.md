# Two faults of mirroring over a real sshd

**Found by** a model that tested with sshd and gitolite.

**How they showed.** A fork that took a removed repository's name at gitolite got its readers. And a sync with eight cores failed on many URLs of a sound sshd.

**Causes.** Gitolite's words for a missing repository weren't known. And sshd drops logins when over ten are under way.

**Fix.** Those words count as an absence. An ssh host gets five polls and five webhooks' jobs at a time.

**Tests.** `TestGitolitesDenialIsAnAbsence` and `TestAnSSHHostGetsNoMoreLoginsThanItAllowsByDefault`.

**Cost.** A pass over ssh has five fetches at a time, where it had 8 to 32.
