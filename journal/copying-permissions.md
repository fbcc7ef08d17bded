# Copying permissions

## The problem

A trial as a new company found that Spur allowed 8 of the 23 pairs of account and repository that Gitea did. Once a script had copied the readers, an account that Gitea disabled went on
reading private code. A copy is always a little old, so the questions were how to make it cheaply, and how to bound its age when anything fails.

## Groups, not people

These are estimates for 10,000 repositories, 500 groups and 5,000 users who read 1,000 repositories each. Only the last was built.

| Ask the host | GitHub, at 5,000 an hour | Why not |
|---|---|---|
| At each search | | A search would wait for the host, and need its user's token |
| For each user's repositories, or each repository's users | 50,000 requests | Ten hours a pass, and one person's change of team rewrites 1,000 repositories |
| **For groups, and which groups read each repository** | About 500 points | Chosen. The host's rules have to be written again here |

Because the rules are ours, they are checked against something that isn't. On Gitea that is `git clone`. The mocks of GitHub and GitLab each answer for one person at a time, from the
documentation's wording, but the same model wrote them and the rules, so they can share a misreading. The GraphQL queries were also validated once against GitHub's published schema.
That schema lacks Enterprise Server's `users`, which is from its reference pages.

## The lease

| Option | Against it |
|---|---|
| Each grant has an end | Every pass rewrites every grant |
| The leader empties the roster when a sync is overdue | It needs a leader that can write, just when things are failing. A return then rewrites the roster |
| Renew from the pass's end | A sync that is paused for a day would renew what it read a day ago |
| **One record in `Meta`, counted from the pass's beginning, and judged by each read** | Chosen. It costs a search no row |

The pass's number is its command's version, so no recovery gives it out again. The first beginning starts a lease too, or a first pass that died halfway would leave grants with no end.

Only the newest pass may write. Two syncs whose passes always overlap would then never finish, so the loser misses a turn.

The issuer comes from the gateway that takes the beginning, since a sync isn't told an OIDC provider's address. Another host or provider is refused until `spur access reset`, which also ends the tokens.
Otherwise the token of one host's user 17 would read as the next host's.

## Which files are whose

Git fetches by a path, so [a first import](bugs/first-fetch-of-a-taken-path.md) could store one repository's files under another's id. That harmed no one while new repositories had no readers.

| Option | Against it |
|---|---|
| Grant right after the first push, from the last survey | It has that race |
| Ask the host for the id after each first fetch | Two hours of GitHub's limit for 10,000 repositories |
| **Grant only from a survey that began after the fetch, and still finds that id at that path** | Chosen. A new repository brings the next pass forward, as far as the rate limit allows |

Readers follow the host's id in a repository's origin, which a token that can only push was able to set. It could have given a private repository the id of one that an accomplice reads. The catalog now refuses that.

## Wrong guesses

- **A site admin's token seemed proof of whole listings.** One that is limited to public resources is still an admin's, lists every user, and lists 3 of 26 repositories with a total that agrees. A team that has an unlisted repository now shows it up.
- **Only permissions seemed at stake when a token loses its rank.** The test lost a repository too: the mirror believed the shorter listing, and copied readers no longer kept it from deletion. Deletions now wait for a whole token.
- **An account's state seemed to matter only to its own reading.** A random history found that Gitea lets no one clone the repositories of a user who isn't active, while its API lists them and their collaborators. They now have no readers, and aren't mirrored.
- **Checking totals seemed right for every listing.** Gitea's total for an organisation counts repositories that it hides from a member's token. Only surveys check it.
- **Gitea's totals for a team are stored counters.** Rows that were put into its database without them made every such team fail, as would a counter that has drifted.
- The hosts' client libraries weren't used for surveys, since they read an absent `prohibit_login` or `private` as false. Nor was `ghinstallation`, which brings a second copy of GitHub's client for two requests.

## Cost

A pass over 10,000 repositories, 5,000 users and 500 groups. The mocks have the documented limits and a fake clock, on which each request takes 200 ms:

    go test -tags integration ./internal/sync/forge -run LargeHost -v

| Host | Requests | Time | Of its limit, at six passes an hour |
|---|---|---|---|
| GitHub.com | 444 points, and 9 by REST | 91 s | 53% of 5,000 points an hour |
| Enterprise Server | 494 points, and 9 by REST | 101 s | 59%, if it has that limit |
| GitLab.com | 11,104 | 7.5 minutes | Paced at 90% of 2,000 a minute, and never refused |
| GitLab, as an admin | 11,160 | 6.1 minutes | It waits when groups' details pass 400 a minute |

Enterprise Server's list of users has `suspendedAt`, which takes 50 queries where REST would take 5,000 requests. GitLab.com's is the tight one: it needs a request for each project.

A real Gitea 1.25.5 had as many rows put into its SQLite database, with 10,000 collaborators. It shared three cores of a busy machine with the sync and `spur up`. The repositories on the server were empty, and
the sync's records were written to say that they had been fetched.

| Pass | Requests to Gitea | Writes to Spur | Time |
|---|---|---|---|
| The first | 23,523 | 10,552 | 153 s |
| Nothing has changed | 23,523 | 0 | 124 s |
| One account is disabled | 23,523 | 8 | 130 s |

Each was run once. The sync took 137 MB and 47 s of a core. It has since been made to decode less of each answer, and that wasn't timed.

## Loose ends of sign-in

The limit of 100 tokens is now judged in the log. Counting a user's rows there would have read up to 100 sessions for each token, so their own tokens have an index.

These are medians over TLS on loopback, with a real Gitea, on the same three cores. The steps ran in turn, and the two commands include starting the binary.

    go test -tags integration ./test/permissions -run - -bench SignIn -benchtime 30x
    go test -tags integration ./test/permissions -run - -bench Searches -benchtime 1000x -count 3

| Step | Time |
|---|---|
| Signing in, with Gitea's own pages | 165 ms |
| `spur login`, without the user's click | 199 ms |
| Making a token and revoking it | 24 ms |
| Listing tokens | 5 ms |
| `spur access explain` | 143 ms |
| A search with a session, under the lease, while Gitea is stopped | 2.67, 2.97 and 2.45 ms |
| The same with the token of a user who has no lease or roster | 2.63, 2.94 and 2.40 ms |

The session's search is 1 to 2% slower. It also has a cookie to check, the roster to read and one more team. Their shares weren't measured apart.
