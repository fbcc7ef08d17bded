# A clone's readers get what its origin lists

[A later design](evidence-for-readers.md) has replaced its rule, which leaked. The sections on links and on background pushes still hold.

**Problem.** A clone can hold a private fork's commits, and its repository's readers must not get those. [The last design](proving-a-commit.md) judged each commit by reflogs, `FETCH_HEAD` and the text that it added. At 5d20ddae:

- Three everyday commands leaked: a bare clone's `git fetch FORK main:main`, a commit on a branch that was never pushed, and `git apply` of a fork's diff.
- Four kinds of honest work were refused: a subtree, a commit that `origin` had replaced, a removed work tree, and a pull that a failed fetch had followed.
- The check of text read every stored commit. In a clone with 33,000 unreachable ones, `spur up` fell five minutes behind and held up another repository.

No better reading of those records exists. `TestSomeOwnWorkLooksJustLikeAForks` builds six pairs of clones, one honest and one with a fork's commit, whose records are the same byte for byte.

**Decision.** Nothing in a clone is proof. Where others can read, a clone only chooses among the refs of the origin that the server has recorded, and readers get the commit that the origin lists now (`gitpush.Offer`).
`HEAD` reaches them only by `--repo`, by a hook, by the admin's trust, or from a repository that has no remote. Three checks without memory remain: the same remote, the same folder where there is none, and shared history.

The price is that readers see a commit after `git push`, and not after `git commit`.

## Choices

All but the last two were settled by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Which of the origin's branches? | The one that the clone is on, and otherwise the origin's default | Always the default: a clone of `stable` would turn into `main` at the upgrade |
| The clone lacks the listed commit | Fetch it into a scratch repository | Wait for `git fetch`: a secret that was force-pushed away would stay readable. Fetch into the clone: Spur would write to the user's repository |
| Which other refs? | The selected ones that the clone or the index has | All that the origin lists: `--branch '*'` would open branches that it never had |
| A token that isn't shown readers | Send `HEAD` as a guess, and ask the origin only if the server refuses | Always ask: private repositories in CI would need a login for their origin |
| Another project takes the origin's URL | Require shared history, or a clone that holds both commits | No check: a plain push would publish a project that the user never fetched. History alone: filtering a secret out of every commit would be refused |
| `spur up` after `spur push --repo` | Keep a commit that someone else pushed, while the clone has it and the origin is behind it | The same test with no memory of who pushed: it would keep a commit that the origin has been reset from, and the unpushed commits of earlier releases |
| An amended first commit, with no remote | It needs `--repo` once | Comparing authors and dates, which is one more guess |
| Several remotes, and none is `origin` | Wait, and say so | The first by name, as before. That was harmless while Spur only compared it. Now it would fetch from it, and `fork` comes before `upstream`. A random history of `TestNoReaderGainsFromAGuess` led to this |
| A private clone deletes a branch that its origin has at another commit | The indexed branch moves to the origin's, once the clone has fetched that | Keeping the old commit and failing, as the first version did. The random histories showed it as a refusal of ordinary work |

Fetching what the clone lacks had a consequence that was not foreseen. The indexed commit may now exist only at the origin, and a force-push then leaves nothing to compare history with. So `Notes.Held` keeps [the oldest ancestor](bugs/a-scrubbed-secret-stayed-readable.md) of the indexed commit.

## No source holds up another

`spur up` used to push a batch and wait for all of it. Now the follower only looks and keeps records, and each push, withdrawal and search for repositories is a job in the background.
A push gives up its turn while it waits for a git host. A push that has run for 20 s makes its repository stale, whatever the cause. A pause between looks is at most 15 s, which removed the separate wake-up for withdrawals.

## Links

The follower kept where links had led in a file, and missed every move that it hadn't seen. The server now keeps a hash of the typed path, and a source matches by that or by its resolved path.
The hash follows the remote's in `Notes.Remote`. A field of its own would be tidier, but needs a new format of the log, and couldn't be written until an upgrade is finished.
Making the typed path the place itself was rejected: one folder that is reached in two ways would have two places.

## Figures

A push of one new commit, which `origin` has, on four busy cores with `origin` on the same disk. Each is of nine runs, alternating with 5d20ddae.

| Repository | 5d20ddae: median, and range | Now |
|---|---|---|
| Private | 126 ms, 121 to 131 | 94 ms, 86 to 101 |
| Shared | 125 ms, 112 to 130 | 125 ms, 117 to 128 |

A shared clone's push also makes one call to its origin, two if it changes anything, and one or two more with globs. Across a network those will be most of its time. That wasn't measured.

Beside 20 shared clones whose host accepted connections and never answered, `spur up` made three commits of another repository searchable in 0.7 to 1.2 s. All 20 were stale after 45 s.
