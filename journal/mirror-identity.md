# Which commits a mirror's readers get

## The problem

Git names no repository. A fork that takes a mirrored URL has the original's history, so it gives the same bytes as a push would.
Up to 5d20ddae, `spur sync` followed a URL unless it had a doubt, and it took doubts from traces: a 404, a redirect that changed, lost pull requests, a webhook with another id, a Gitea's id in its cache.
Four rounds of fixes added traces, and then rules for when a doubt ends, for two syncs that disagree, and for a restore. That left 13 fields in each record, and seven known issues.
Four of those were leaks, and three stopped honest mirrors. Two pairs of tests had the same inputs and wanted opposite outcomes, which is how we knew that no further trace could help.

A review then found two more leaks with no trick at all. A fork took a Gitea's URL while its API answered 503 once. Or it did so while the API was up, and the sync had new `--data`.

## Options

| Option | Why not, or why |
|---|---|
| More traces | A fork needn't leave any. Each new trace is also a new false refusal. |
| Take the URL for the identity, and say so | It is the least code, but turns a leak into a weaker promise for everyone, also where a host could have told. |
| Mirror shared repositories only by organisation | It is safe, and leaves out ssh, plain servers and single URLs. |
| **Follow on the host's word or the admin's, and otherwise wait** | Chosen. The default is reversed, so a failure of any kind makes a mirror stale, and never gives a reader more. |

The five rules are at the top of `rules_identity.go`. They read the cluster's origin and this step's answers, and no record. So new `--data`, a restore and a second sync need no rules of their own.

## Choices inside it

**A shared repository gets no first id by itself.** The first plan was to store whatever the host says at the first pass that gets an answer. But then a 503 at the import, a grant, and a fork make the fork's id the stored one.
Storing it only while the remote is at the indexed commit doesn't help, since that is where a fork begins. So an id is stored only while no reader could gain by it, from the cache of an earlier release, or on the admin's word.
The cost is one run with `--trust-sources` after the upgrade, for shared mirrors of GitHub and GitLab by URL, which earlier releases never asked.

**Rule 2 doesn't hand on the id.** A public mirror that also has readers follows what anyone can fetch, but keeps its id. Otherwise a public fork could take the URL, turn private, and go on feeding those readers.

**`--trust-sources` is weaker than `--trust-source`.** A list often mixes a Gitea with ssh hosts. If the flag covered everything, one 503 would again let a fork through. So it stores an id where the host gives one, stores trust only where the host has answered that it has none, and never covers a stored id that can be asked for.
Neither overrules a host that gives another id.

**A new URL in a list is no take-over.** The sync could only infer that from a difference between its records and the list. The same id moves the repository, and anything else needs `--once --repo`.
A service's `--repo` used to take over at each start, which after a loss of `--data` undid the admin's later choice. It now only gives a name.

**A waiting mirror withdraws nothing.** A shared plain folder loses its changed files, since the folder is its own proof. Here the change may be a fork's, and removing the files or refs that a fork lacks is deleting on a doubt.
It would also show readers a commit that never existed whenever an API fails. What needs no proof comes first in the rules and doesn't wait: closing, and deleting on a webhook or a list.
A deletion's webhook used to be disproved by a remote that still had the commit, which a fork has. It now goes by the id.

**A mirror that needs trust is stale before anything is new.** Otherwise an admin would learn of an upgrade's effect one repository at a time. It also lets `spur status` list them from the syncs' reports, with no scan of all repositories.
A report can say "stale" only through the time of the last check, so that is set back by `--stale-after`, and the age shown is up to ten minutes too high. A field in the log would be exact, and wasn't worth a change of its format.

**The host is asked after the fetch, and the refs are listed again after its answer,** as for organisations. A fork that holds the path only during the fetch is then caught. Two swaps within one step, around the question, are not.

**Git's login goes only to a Gitea.** GitHub's API is on another host than its git, and GitLab's takes no such login. The URL doesn't tell the kind of host, so the three APIs are tried in turn, and the one that answers is remembered.

## What it costs

A plain server gets three more requests when a sync starts, and again each ten minutes while a repository there has no id, where it got one.
A new commit of a shared mirror costs one call of the API, as it did at a Gitea, and one more `ls-remote`.
A fork that takes a trusted URL after a 404 is now followed, where that trace used to stop it.

## How it was checked

`TestRandomHistoriesLeakNothingAndLoseNothing` now has forks that leave no sign, hosts with and without an API, an API that fails, and trust, beside its lost records and restores. It judges each push by the repository that was really fetched.
It passes with 5,000 seeds. Five faults were planted in the rules, one at a time: no answer counts as a yes, another id is ignored, a shared repository gets a first id, a public fork hands on its id, and everything is trusted. It caught each, by seed 221 at the latest.

An upgrade from 5d20ddae was run on real processes, with five shared mirrors. The one with a cached id went on, as did a local one with no remote. A fork that came during the upgrade and an earlier doubt stayed stopped, also under `--trust-sources`. The plain server's waited until that flag.
