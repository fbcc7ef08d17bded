# A fork took a URL whose Gitea could have told

**Found by** a model that listed the manual's caveats.

**How it showed.** Between two passes, a repository on a real Gitea 1.25 was renamed, and its private fork was given its name. The original's readers got the fork's commits.

**Cause.** [Git's protocol names no repository](../leaks-that-remain.md#a-fork-that-takes-a-url-unseen), and the sync asked nothing else of a plain URL.

**Fix.** Between a fetch and any change, the sync asks `/api/v1/repos/OWNER/NAME` beside the URL for the id and the time of creation. Another pair is a sign of a fork, until the first returns or the user names the repository. No answer changes nothing, either way.

It asks as a stranger first. Only if the refusal is in Gitea's own words does it send the login, which comes from `git credential fill` for that URL. It follows no redirect, and doesn't ask if `insteadOf` sends git elsewhere.

| Host | Why it isn't asked |
|---|---|
| GitHub | Its API is on another host, to which git sends no login. A stranger gets 60 requests an hour, and no private repository |
| GitLab | Its API wants a token in another header than git's, and we had no real one to try |

**Tests.** `TestAForkThatTakesAGiteasURLBetweenTwoPassesGetsNoReaders`, on a real Gitea. `TestAFailingAPIStopsNoMirrorAndEndsNoRefusal`, `TestAHostThatIsNoGiteaIsAskedOnceAndGetsNoLogin` and `TestALoginFollowsNoRedirectOfAnAPI` guard the rest.

**Cost.** One or two requests for each change of a Gitea's repository, or for each pass while its API refuses the login. Another host gets one without a login every ten minutes, for each group that has subgroups. An API that hangs delays a change by 5 s. After a move to a new Gitea at the same address, each shared mirror needs `--repo` once. A fork is still followed if it comes while the API fails, or together with new `--data`. Logins from `.netrc` and `http.extraHeader` [came later](a-gitea-was-asked-without-gits-login.md).
