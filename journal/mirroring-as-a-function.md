# Mirroring as a function

## The problem

At d26cf91, each of `spur sync`'s decisions lay between the requests that it needed. A record had twelve flags, and the server's source was parsed out of a string in each of those places.
Whether a closed repository turned private before a push depended on calling one function at the right three points. A test of any case needed git, a host and a server, so few orders of events were ever tried.
Permissions and branches are both to be built on this.

## Options

| Design | Verdict |
|---|---|
| Gather everything, then return all actions | Not built. Some facts cost a whole fetch of the history, and few repositories need them. |
| Keep the code, behind an interface for a model | Not built. Tests get quick, but the order stays implicit. |
| **Return one action, which may be a question** | Chosen |

`matching` pairs targets, records and the server's repositories. `decide` runs an ordered list of rules over the facts of one repository, and returns the first thing that one of them wants done.
The step performs it and asks again. A new feature is a rule, and perhaps an action.

## What became of the flags

| Were | Now |
|---|---|
| `private`, `public`, `make_private`, `unnoted` | Two values of one type, `gate`, for the remote and the host |
| `created`, `replaced`; `deleted`, `retired` | `doubt`; `fate` |
| `adopt`, `left` | `standing` |
| `pushed`, `named`, `id_reused` | The origin's `sync`, the given name, and an empty key |

Four mechanisms went. Reading other syncs' folders is covered by the server's list of deletions. Recalling a renamed organisation is ordinary matching by id. A start that fails is an ordinary pass.
And the count of webhooks that a job had heard became a compare-and-swap of the record.

## The model

`TestRandomHistoriesLeakNothingAndLoseNothing` drives both functions against a host and a server in memory, with renames, closings, restores, lost records, and faults between any two actions.
It runs 200 histories of 40 passes in a second, and 5,000 in the stress tier. It has no webhooks, folders, ssh or force-pushes; those keep their tests with real git.

It found two faults in logic that had been carried over unchanged:

- A repository stayed out for good if another had taken the name that the admin once gave it. It now goes back to its own.
- While an organisation couldn't be listed, a new repository was fetched by the old listing's path, and stored under another repository's id. A later rename then moved its readers. The host is now asked first.

The same could happen between one good listing and the first fetch, until [first fetches were confirmed in batches](bugs/first-fetch-of-a-taken-path.md).

Seven planted faults were all caught: no try as a stranger, no second look at the listing, no proof of sameness, a push without a verdict, a failed listing that is believed, and two ways of trusting a restored note.
The last two needed seeds 261 and 1,682, so in the quick tier only the table tests catch them.

## Wrong guesses

- **The package didn't get smaller.** It had 4,111 lines without tests at d26cf91, 4,477 with stale reports and the other fixes, and 4,490 after this. What went was spent on naming the actions and facts. Almost every special case has a test that guards against a leak.
- The model didn't notice that the rewrite had dropped the step by which a listing speaks for a list's URL, since it has one source. The tests with a real cluster did.

## Speed

`spur sync --once --public` of a list of 200 repositories of one file, from `git http-backend` on loopback into `spur up --shards 2`. All shared three cores of a busy machine, and the two builds ran alternately.

| Build | First pass | A pass with nothing new |
|---|---|---|
| d26cf91 | 13.8, 15.1, 15.3 s | 3.50, 3.43, 3.49 s |
| After this change | 14.9, 14.1, 14.6 s | 3.74, 3.70, 3.63 s |

An idle pass is 6% slower. The newer build also reports to the server and reads git's trace for `Retry-After`; their shares weren't measured apart.

An earlier release took 5.9 to 9.0 s to import 200 repositories of 2.9 MB from Gitea 1.25, and 1.1 to 1.2 s for an idle pass, in 150 MB, on 32 shared cores.
