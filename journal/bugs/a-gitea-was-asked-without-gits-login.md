# A Gitea was asked without git's login

**Found by** a model that tested [the question to Gitea](a-gitea-was-not-asked-for-its-id.md) on a real one.

**How it showed.** Git's login was in `.netrc` or `http.extraHeader`. A private fork took a private repository's URL between two passes, and reached its readers.

**Cause.** The sync took the login from `git credential fill`, which knows neither. The question also lacked the proxy and the certificates in git's settings, so a Gitea with a private authority gave no id either.

**Fix.** If that gets no id, the sync runs `git ls-remote`, and reads the header `Authorization` from its trace. So it parses neither file, and sends only what git has just sent to the same address. After a redirect it sends nothing. The first version went by git's warning of one, but git gives none if a sign-in host sends it back, and that host's login would have gone to the Gitea. So it goes by the statuses in the trace.

The question now takes git's proxy, authorities and client certificate for that URL, and skips the check of the host where git does. Go's own choice of a proxy has `HTTP_PROXY`, which git ignores, so a login could pass a proxy that git's never did.

A tester then found that a login from `url.insteadOf` still kept the question from being asked, and that an empty `http_proxy`, or a dot in `no_proxy`, was read unlike git does. Those are mended.

**Tests.** `TestAGiteaIsAskedWithTheLoginThatGitSends`, `TestAGiteaIsAskedWithGitsOwnCertificates`, `TestATransportHasTheProxyThatGitHas`, `TestATransportHasTheCertificatesThatGitHas` and `TestALoginThatWentToAnotherHostIsNotTheRemotes`.

**Cost.** One more listing for each question to such a Gitea, or to one whose API refuses the login. Each request has its own 5 s, and finding a login has 15 s. Each question runs `git config`, and each request opens a connection. An API that needs more, such as an encrypted key or another header, still gives no id.
It goes straight to `localhost` even if git has a proxy for that, ignores `http.curloptResolve`, and checks the certificate in place of a pinned key.
