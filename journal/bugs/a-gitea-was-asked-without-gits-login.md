# A Gitea was asked without git's login

**Found by** a model that tested [the question to Gitea](a-gitea-was-not-asked-for-its-id.md) on a real one.

**How it showed.** Git's login was in `.netrc` or `http.extraHeader`. A private fork took a private repository's URL between two passes, and reached its readers.

**Cause.** The sync took the login from `git credential fill`, which knows neither.

**Fix.** If that gets no id, the sync runs `git ls-remote`, and reads the header `Authorization` from its trace. So it parses neither file, and sends only what git has just sent to the same address. After a redirect it sends nothing. The first version went by git's warning of one, but git gives none if a sign-in host sends it back, and that host's login would have gone to the Gitea. So it goes by the statuses in the trace.

**Tests.** `TestAGiteaIsAskedWithTheLoginThatGitSends` and `TestALoginThatWentToAnotherHostIsNotTheRemotes`.

**Cost.** One more listing for each question to such a Gitea, or to one whose API refuses the login. Each request has its own 5 s, and finding a login has 15 s.

**What remains.** The question doesn't use the certificates or the proxy in git's settings. That has had no attempt. `TestAGiteaIsAskedWithGitsOwnCertificates` is marked, and shows it for a private authority.
