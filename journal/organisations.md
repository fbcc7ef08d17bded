# Mirroring an organisation

**Problem.** Zoekt and Sourcebot take an organisation's name. Spur took a list of URLs, which somebody had to keep, and
git alone can't say that a repository has turned private or that another has its path. The options were reasoned through, not built, except where a figure is given.

## What identifies a listed repository

| Option | Against it |
|---|---|
| Its path, as for a list of URLs | A rename is a deletion and a new repository, which loses the readers. A new repository at an old path gets them. |
| The host's id, in sync's records | The records are a cache. Once they are lost, the path decides again. |
| The host's id in place of the path, as the source | A repository that a list of URLs had mirrored would be refused as another source |
| **The path and the id, both in the source on the server** | A longer source |

Deletions run first in a pass, then renames, then pushes, so a freed name can be taken in the same pass. Two repositories
that swap names at first kept their old ones. [One now steps aside](bugs/swapped-names-stayed.md).

## A listing is out of date at once

A webhook, or a pass whose listing failed, fetches by a path that was listed earlier. So before a new commit goes into a repository
that Spur already has, the host is asked for the id and visibility at that path. That is one request for each push.
New repositories are spared it: GitHub allows 60 requests an hour without a token, and a first import would use them up.

Pages are numbered, so a deletion between two requests hides another repository. Asking for each absent one by id would need
a third call for each host, and rules for transfers. A second listing, made only when something is absent, needs neither.

An empty listing, or one that lacks more than `--max-delete`, deletes nothing. But to a token that can't read private code, absence is the only sign that
a repository has turned private. So what is absent is made private. A host that wrongly lists nothing twice then costs the admin a `spur repo set --public` for each.

## The clients

The three clients treat rate limits differently: GitHub's fails or sleeps, GitLab's retries, and Gitea's does nothing. One
HTTP transport does it for all. It also adds the token, and refuses any other host, so no client ever holds the token.

| `CGO_ENABLED=0 go build -trimpath -ldflags='-s -w'`, on a shared 32-vCPU VM | Before | With the clients |
|---|---|---|
| Size | 56.5 MB | 66.8 MB |
| `spur --help`, the mean of 50, three times | 56, 58 and 52 ms | 60, 57 and 56 ms |
| Its peak memory | 59 MB | 63 MB |

That is 10 MB for six calls. Writing them by hand would save it, but then nothing except our own mocks would vouch for the field names of GitHub and GitLab.

## The mocks, checked

They were first written from memory. Reading GitHub's pages on rate limits, its description of the listing call, GitLab's page on groups and
GitLab's source then found two differences:

- GitHub's secondary rate limit can be a 403 with no header, known only by its message. It was taken for a failure, and retried at the next pass.
- Without a token GitLab gives only a project's basic fields, and in older releases visibility isn't one. `--public` then opened nothing.

A failed listing at first froze the whole plan, so one revoked organisation stopped new and deleted repositories of all the others. Now
it keeps its last listing. That alone would be wrong: a listing that skipped a repository would be confirmed by its own copy. So nothing leaves an organisation while its listing fails.

## Webhooks, checked

| Host | Checked against | What differed |
|---|---|---|
| Gitea | 1.25.5 itself: push, create and delete, as JSON and as a form | A repository of an owner with limited visibility is neither `private` nor `internal`. The owner's visibility now counts. |
| GitLab | Its page on system hooks | `user_rename` moves all of a user's projects, and was ignored |
| Bitbucket Data Center | Its page on event payloads | It says `public`, which was ignored |
| GitHub | The event types of its Go client | Nothing |
| Bitbucket Cloud | The types of go-playground/webhooks, for pushes and renames. Deletions and transfers were not checked. | Nothing |

## Two earlier choices, judged again

**A repository with no source went to whoever held its commit.** That can leak: a private fork, pushed before its original, became
public. A public repository now needs `--public`, `--repo` or sync's own mark, once. A repository that its host calls a fork adopts nothing by its commits.
A private one with readers is still adopted, by a fork too, since refusing would stop every pushing job at the upgrade. That ended later: it now takes [its very name](bugs/a-short-name-gave-a-copy-readers.md), from the user or the host.

**A repository that leaves its list is emptied if it has settings.** That gives no wrong answer: it has no files, and its name shows only to those who could read it.
It stays. For an organisation only readers count as settings, or one star would keep a deleted repository for ever.

## The host's word isn't proof

Five leaks and losses were found in one release. In each, something that the host said was taken for more than it meant.

| Taken for granted | What broke it | Now |
|---|---|---|
| "Public" means anyone | Gitea's `REQUIRE_SIGNIN_VIEW`, GitHub Enterprise's private mode | A request with no login must succeed |
| A failed listing or fetch is an outage | With no token, that is how turning private looks | The same request, in each pass, and before a failed start exits |
| An id is never used again | Gitea 1.25.5, restored from a copy, gave id 1 to the next repository | The id and the time of creation, or else the commit |
| `-deleted-2024` is GitLab's mark | A live project of that name | The number must be the id, in the rename that adds it or in the deletion |
| An organisation's URL stays | Its rename made a new source, with no records | A source with no records looks through the server's list once |

**Who asks.** `git ls-remote` with the credential helper cleared would share git's proxy and certificates. But git also finds a login in `.netrc`,
in `http.extraHeader`, in cookies and through `url.insteadOf`, and any one of them would make internal code public. Go's HTTP client knows none, so it asks.
The host's API, called with no token, would cost a request of GitHub's 60 an hour, and says nothing about a list of URLs.

**A 404.** Some hosts hide a private repository with it, and some proxies answer with it while the host restarts. Ignoring it leaks, and obeying it for good
would make a whole index private in one restart. So it hides at once, and is undone only if anyone can fetch the very commit that was public, with the settings untouched.

**The commit as proof of a rename** needs no new field, and was the first idea. It fails for forks, for empty repositories and after a force-push, and costs a fetch.
It remains for repositories that were pushed before the time of creation was kept.
