# Removals at Gitea, and the lease at GitLab

[Mirroring a million repositories](a-million-mirrors.md) left two goals missed. At Gitea a removal took 375 s, where the goal is 60. At GitLab.com's announced 5,000 requests an hour, the default lease lapsed from a few thousand projects.

## Gitea has no events for rights

So something must ask. These are the milliseconds of Gitea 1.25.5's CPU for a request, on SQLite, with 10,000 repositories, 5,000 users and 500 teams:

| Request | ms |
|---|---|
| Any, with no token | 0.5 |
| Any, with a token | 10 |
| A repository's collaborators, or a team's members | 12 |
| A page of 50 users | 17 |
| A team's 40 repositories: by a search; by its own listing | 40; 61 |

No listing has all collaborators, and nothing that is listed changes when one leaves. **So the floor is a request for each repository that has one.**

| Option | Against it |
|---|---|
| Passes without a pause | One takes over two minutes, so a removal could take four |
| Compare each listing's total | It misses a swap, and Gitea's totals for teams drift |
| Ask only about users who have a token | Someone who was removed can still sign in |
| Take a sweep's reading as the new readers | It would have to prove each listing whole, which doubles its cost |
| **A sweep only raises a doubt, and the recheck of events settles it** | Chosen |

A survey leaves a probe for each listing on which a grant rests. A probe reads pages until it has seen all its rows, so most take one request. Rechecks, and their vetoes over a pass, were there already. They now also take accounts off the roster.
Collaborators have a sweep of their own, so that they delay nothing else, and so has the listing of repositories. That one came after the measurement: a second reader saw that nothing noticed a private repository's transfer. Each sweep begins every 40 s, and sends at most 100 requests a second.

The measurement had that Gitea, with 20 members and 40 repositories in a team, and **a collaborator on every repository.** The sync swept all 10,000 and mirrored 1,800 of them. It shared three busy cores with Gitea, two clusters and a compiler.
A removal was made every 7 s, in two runs, and timed until the user's search lost the repository.

| Removed | Seconds, between two passes | Once the next pass was due |
|---|---|---|
| A team's member | 11, 14, 28, 39, 40 | 11, 30, 44 |
| A team's repository | 24, 30, 43 | 3, 9, 30, 41, 44 |
| An account | 9, 16, 29, 37, 38 | 42, 49, **70, 98** |
| A collaborator | 9, 13, **66** | 7, 9, **90, 111, 139** |

An account's recheck read 100 pages twice, one after another. It now reads them once, which wasn't timed. Collaborators meet the goal up to about 5,000 repositories that have any.

**The cost** is Gitea's. By the first table, the sweep of groups takes 0.7 of a core at this size, and that of collaborators 0.3 for each 1,000 repositories, up to 1.2.
The listing adds 0.2. The repositories of a user who is deactivated still wait for a pass.

## GitLab took a request for each project

| Option | Against it |
|---|---|
| A default lease that grows with the pass | It gives up the hour that is promised |
| Keep REST's answers, and ask GraphQL only what has changed | The first pass after a start would still lapse |
| GraphQL alone | Its rows don't say whether a user is locked, or a membership awaits approval |
| **GraphQL, and REST for a project with a row in doubt** | Chosen |

Whether a user is locked is in the rows of groups, seats and accounts, which a survey reads anyway. `pending_members` names those who await approval. If either API fails, the project is read as before, so a wrong guess at GitLab's schema costs only time.
The query's fields were checked against GitLab's source, but **no real GitLab has answered it.** The waiting list gives names and no ids, so it is [read twice](bugs/a-renamed-member-skipped-the-waiting-list.md).

That cut a pass over 10,000 projects in 500 groups from 11,100 requests to about 1,500, of which the groups take 1,000. It wasn't enough. Polls leave the passes a part that shrinks evenly through the hour, but a pass comes in one piece.
One that began at half past found too little, and waited for the next window. So a pass now claims what two such passes take, and listings and polls leave what is still undrawn of that.

    go test ./internal/sync/mirror -run DefaultLease -projects 10000 -for 4h -v

| With polls that take all they may, on a fake clock | The longest pass | The least that was left of the lease |
|---|---|---|
| GraphQL alone, six hours | 31 min | Under 2 min |
| With the claim, four hours | 14 min | 18 min |

At that size the passes leave so little that a listing can wait half an hour for the next window, and mirrors then say that they are stale. The lease comes first.
A million projects can't fit: their listing alone is 10,000 requests. They need shares with tokens of their own.
