# Leads on leaks, on real processes

These suspicions had only been read, seen once, or [tried within one process](bugs/leads-on-access-and-mirroring.md). A model ran each once on `spur up` and the command line.
Gitea was real. GitHub and GitLab were mocks on loopback, which another model had written from their documents.

| Lead | What was run | Result |
|---|---|---|
| An anonymous caller [listed a repository that was private at the snapshot](bugs/checker-took-a-push-for-a-snapshot.md) | 564 repositories were created by a push and opened, over two gateways, while shards were paused | Held. All 1,412 listings and files at earlier snapshots got 404, and no replaced commit showed |
| A sync [vouches for another `HEAD`](bugs/a-reused-workspace-published-another-project.md) than it proved | `HEAD` turned to another project before each of a sync's 38 runs of git, and a push's 32: for good, and for that run alone | Held |
| A fork adopts a private repository that has readers and no source | A push, a folder, two URLs and a GitLab subgroup | [The subgroup did](bugs/a-short-name-gave-a-copy-readers.md). So does whatever a list or a listing gives that very name, which is the admin's or the host's word |
| All members read an advisory's fork, or a suspended member goes on reading | A sync with an App | Held. Both are told by names that only GitHub's documents vouch for |
| A stranger installs the App | The same, as an Enterprise Server | Held: each read only their own. The refusal of a bare github.com wasn't run |
| A reinstalled App stops mirroring | The same | Held. It went on in a second |
| A restricted admin's token deletes what it can't see | Gitea | Held |
| A reset in mid-pass locks everyone out for two turns | Six resets | Held. Users were back in 1 to 2.5 s |
| A tag that can't be fetched stops grants | A missing blob at Gitea | A new tag doesn't. One that is indexed at an earlier commit does, with an error, since that commit may hold a scrubbed secret |
| Twelve projects that await deletion keep newcomers out | GitLab, with a newcomer whose `external` is null | They got in, but [each pass failed](bugs/emptied-projects-failed-each-pass.md) |
| A folder is published though a webhook called it private | A wiki, another host's event, and a late event | [The late event did it](bugs/a-late-webhook-opened-a-folder.md) |
| An event with an older id marks a repository as replaced | A plain git host | True. It keeps its files and says why it gets no more. Nothing leaks |
| Strangers see a branch at an older commit | The same | Held. The repository stayed private |
| A cookie passes at `/mcp`. A token that got 503 exists. Swapped names stay wrong | Each once | Held |
| A fresh clone, `git subtree add --squash`, or a rewrite of one's address in all commits, is refused | Pushes to public repositories | The last two are, with a hint. Nothing leaks |

## Whether the tests of access can fail

Nobody had noted that these fixes' tests fail without them. Those that start processes ran on fed33ff0. The others use new code, so each fix was switched off in a copy of the source, several at a time.

| Fixes | How | Their tests |
|---|---|---|
| The order of results after a removal; a revoked token's push after a rollback | On fed33ff0 | Fail |
| A push token's origins; its flood; a reset; a removal during an export; other sites' names | Switched off | Fail |
| The roster's embargo; a large team's refiling; returning sessions; the roster's size; newcomers beside many failing fetches | Switched off | Fail |
| The audit log's shares and four gaps; addresses in errors; keys with bad thumbprints | Switched off | Fail |
| GitLab's bans and group SAML; GitHub's guests; an App's deleted organisation | Switched off | Fail |
