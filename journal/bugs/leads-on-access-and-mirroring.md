# Leads on access and mirroring

**Found by** models that tested sign-in, permissions and mirroring, and left these untried. Each was tried once, unless its row says that it was only read, or goes by the code.

| Lead | Result | Test |
|---|---|---|
| Two tabs sign in at Gitea at once | True on a real Gitea, which keeps one nonce for both: the first got 401. Relying on PKCE alone was tried, and undone: a tester showed that Gitea then lets a code with no challenge complete another sign-in. [Fixed another way](two-tabs-at-gitea.md) | `TestSignInThroughARealGitea` |
| An MCP call's audit line has another request id than its answer | True. It had the inner request's, and now has the outer one | `TestAToolCallsLineHasTheIDOfItsAnswer` |
| Another site's call of `/mcp` has no audit line | True. The check has moved to the gateway | `TestAnotherSitesCallOfMCPIsRefusedAndAudited` |
| A GitLab user whose `external` is null fails every pass | True by the code. Null now counts as false, and an absent field still fails | `TestAGitLabUserWhoseExternalIsNullFailsNoSurvey` |
| Another host's webhook clears the mark of a private path | True by the code. [No event clears it](a-late-webhook-opened-a-folder.md) now | `TestAWebhookKeepsPrivateWhatNoPassHasListedYet` |
| A private repository's wiki is published from a folder | True by the code. Its repository's events now count for it | `TestAWikiIsAsPrivateAsItsRepository` |
| One tag that can't be fetched stops a repository's grants | True by the code. One that was never indexed no longer does | `TestABadRefStopsNoNewOneAndCostsNoClone` |
| An old event with a former repository's id marks the present one as replaced | Only read. It equals a fork's first event, and the outcome neither leaks nor deletes | |
| Strangers see a ref at an older commit | [Fixed](a-listing-passed-for-a-fetch.md) | |
| Two syncs with tokens of different reach | [Fixed](syncs-that-take-turns-deleted.md) | |
| A fork at an absent URL's very commit | [Fixed](a-fork-arrived-at-the-indexed-commits.md) | |
| `--once --repo` frees a list's URL after an absence | It does. That run owns the repository until the list's next commit | `TestAURLThatAloneWasAbsentNeedsTheUsersWordOnce` |
| Spur gives less than Gitea just after a team's deletion | Not shown on a real Gitea, for a member of two teams | |
| A reader who leaves the old team during a refiling is withheld | True in the catalog's state. They wait for the refiling as a new reader does, and the answer says so. Not changed | |
| A second push with `drop_refs` at the same commit drops nothing | True, as the API's page says: it equals a retry. A `PATCH` drops them | |
| An ssh mirror whose web URL has closed, and that the admin opens again, gets commits | True in `decide`. It is the admin's choice after a closing, as over https | |
| `spur repo set --public` opens refs that the host hides | An earlier tester saw it last until the next good pass. The admin has asked for it | |
| Rotating the cluster secret ends agents' client ids | Only read. The manual now says so | |
| An App may need the organisation's `administration` to see the base permission | Only read, since it takes a real GitHub. A survey without that field fails, and names it | |

Earlier fixes had ended the other leads: names that swap, gaps in the audit log, a cookie at `/mcp`, a restricted admin, a reset in a pass, suspended members, an App's refused token, and hidden refs after an outage.

**Cost.** The calls of one MCP batch share an id.
