# Mirroring a million repositories

## The problem

Every pass of `spur sync` visited everything, one organisation after another, and a pass that had to wait over 90 s for a rate limit was thrown away.
The measurement came first: a mock of GitHub Enterprise Server with 1,000 organisations of 1,000 private repositories, an App with GitHub.com's limits in each, and 200 ms a request, on a fake clock.

    go test -tags integration ./internal/sync/forge -run AnEnterprise -owners 1000 -v
    go test ./internal/sync/mirror -run ALargeHost -owners 1000 -every 5m -for 20m -timeout 1h -v

Before any change, a survey took **2 h 22 min** against a lease of an hour, and a first listing 1 h 10 min. A removal waited for the next survey. Reading the code showed more, which only size brings out:

- Any part that failed once put off the renewal, as did over ten vanished repositories. On a large host some other part fails in every pass, so the lease would never be renewed.
- One organisation's error, or an App's lost right in one, failed the whole survey.
- Each webhook went through all targets three times, and each report sorted them.
- A first listing wrote its records one after another, each with a wait for the disk.

## Pacing

| Option | Against it |
|---|---|
| Save a survey's progress on disk | The lease counts from the pass's beginning anyway, so old progress is worth little. A request that waits resumes for nothing |
| A token bucket for each kind of work | Fixed parts slow a pass while the others are idle |
| **A floor under what the host says is left** | Chosen. Events may use all, passes leave a tenth, and polls also leave what the passes may still need in this window |

Git's answers carry no limit, and only some GitLabs count git. So polls are counted as four requests until the API's answers show that a hundred of them cost nothing.

With 5,000 projects at 5,000 requests an hour, a survey then ended after one wait, with no refusal, but the default lease lapsed. [A later change](gitea-and-gitlab.md) cured that.

## Events

| Option | Against it |
|---|---|
| A pass and a lease for each owner | Accounts, site-wide teams and GitLab's invited groups belong to no owner, and the rule that a grant follows a fetch spans them. It would rewrite the code that has bred most leaks |
| Believe the event | A late one would remove a right that has come back |
| **Read again what the event names, and only remove** | Chosen. It needs no fence and renews nothing |

A pass with an older survey would grant that right again, so each of its writes goes through the vetoes of the rechecks since it began.
One consequence was not foreseen: a grant's wait for a fetch lasts from pass to pass, so a right that a recheck took and the host gave back would have counted the old fetch. Vetoes now end that wait.

## Idle repositories

Polling them less often, and nothing else, would leave a million repositories stale. So the listing's time of the last push counts as a check.
A push in the second of the last one leaves that time as it is, so only a poll that begins two seconds after it was first seen makes a repository idle.
GitLab moves its time at most hourly, so it has no idle repositories. A listing never stands for the fetch that a grant needs, since Gitea sets the time from a queue.

## Shares

| Option | Against it |
|---|---|
| Several syncs write the same teams | An older reading undoes another's removal |
| Hide a lapsed owner's repositories | Answers would lack them and not say so, and rights would change with no entry in the log |
| One lease, the shortest of all | Each sync that is added can lock everyone out |
| **Each share has its own teams, even for one user, and its own lease** | Chosen. A user's teams say whose leases they need |

The roster stays common. Where a host lists no accounts, a share takes off it only those whom no share has.

## Figures

The million ran once, for 20 minutes of its own clock, against a model of the server that was filled as an import would leave it. Git was real. **Neither git nor the sync's own work takes time on that clock.**

| | Before | After |
|---|---|---|
| A pass of permissions | Over 2 h 22 min | Under 5 min |
| A commit, from its webhook | Not run | 0.3 s three times, and 10.9 s the first time, for a reason that wasn't found |
| A team's member is removed | A pass | 2.3 s |
| A collaborator is removed | A pass | 1.7 s |
| Refused requests; time without a lease | | None; none |
| The oldest check, at `--every 5m` | | 5 min 28 s |

With the mock and the model in the same process, a pass of content took 2.4 minutes of a core, and one of permissions 4.4. The live heap was 5.3 GB, and the process 22 GB with `GOGC=200`.
The mock puts no limit on the App's own requests, of which a pass makes four for each organisation.

A real Gitea 1.25.5 had 10,000 repositories in 50 organisations, of which all but 50 were copied in its database and on its disk. It shared two cores with `spur up` and the sync, at `--every 3m`.
The sync imported 4,040. The rest, and all but one organisation's readers, were written to the server to save time. Each figure is of one run.

| | Time |
|---|---|
| Polling all 10,000 once, beside the first pass of permissions | Under 5 min. All were then idle, and none stale |
| A commit is searchable, with a webhook | 2.1, 1.1 and 1.1 s |
| One without, in an idle repository | 40 s, at the next listing |
| A team's member is removed | **375 s,** at the next pass, since Gitea has no such event. [Sweeps](gitea-and-gitlab.md) came later |

## What remains

- Each pass still lists the whole host and the whole server, also in a share. A new repository, a rename, a grant and, except at Gitea, a disabled account wait for one.
- A newcomer to a team waits for a fetch of all that it reads, which for a site-wide team of a million takes hours.
- A whole Gitea is listed by numbered pages, which needs two readings with no deletion between them.
