# Readers get only what evidence vouches for

**Problem.** At b65a846a a shared clone's readers got [whatever its origin listed](readers-get-what-origin-lists.md). So Spur fetched and published code that its user never had, which leaked in seven ways.
Other leaks came from doubt: a push that had to wait, or was refused, left a purged secret readable. And the client alone decided who could have a commit, so an older client, a list of paths or a mirror went round it.

**Decision.** Three rules replace the special cases.

1. Readers get only the commit that the clone has checked out, once the origin's branch has it too (`gitpush.Inquiry`). Spur fetches commits to ask about ancestry, never files, and indexes nothing that it has fetched.
2. Doubt withholds. If the source that vouched for a commit answers and no longer has it, readers lose the repository or the ref, and the data stays. Answers have the partial reason `withheld`.
3. Each row stores what vouches for its commit, and `repos.Admits` decides from that alone. A source's commit with no evidence reaches no reader.

The price is that a clone which nobody pulls falls behind its origin. To follow an origin, mirror its URL.

## How a repository is withheld

A withheld row keeps its settings, and its word loses its readers. That is an ordinary removal, so it covers old snapshots and the history, and the shards needed no change. The readers come back as a grant does, with the embargo.
The catalog finds what to name in an answer from lists of readers with the prefix `waiting:`. A table of withheld repositories was rejected, since every search would have had to check access to each row of it.

The upgrade converts no row. `repos.EvidenceOf` derives a row's evidence from the settings that it had then, and the first change records it.
Format 7 can store no check. Until `spur upgrade finish`, rule 1 holds, and a push that finds a loss fails and says to finish the upgrade.

## Where the rules were silent

Each was settled for what withholds.

| Question | Chosen | Rejected |
|---|---|---|
| A push names a source, and states no evidence | Where there are readers it is refused, and told to upgrade | Taking it as named: an older client's plain push looks just the same |
| A public clone of an earlier release has a closed origin | It turns private at its first check. `spur repo set --public` opens it again, and the origin is then recorded as closed | Assuming that it was closed when it was published, which is the leak itself |
| A ref was pushed while the repository was private | It waits for a push from a clone that has it | The origin's word alone: the clone's user may have deleted it for a reason |
| The indexed commit wasn't the origin's, and the clone lacks it | `--repo` | Taking `HEAD`, which may be older, and have what was cleaned out |
| A commit has no evidence, and the clone's unpushed work follows it | It waits until `HEAD` is the origin's | Vouching for any ancestor of `HEAD`. [That leaked](bugs/the-rules-on-evidence-had-gaps.md): an earlier release may have fetched it |
| The admin trusts a source | That vouches for nothing until the next push or pass | Vouching for what is indexed, which may be a fork's |
| A private mirror's host gives no id | Its commits have the evidence `path`, which admits nobody until the admin trusts the source | Asking only once there are readers: a fork may have taken the path by then |
| A list names a clone's path | It needs trust, as any mirror with no id does | Treating it as a clone: it is fetched like a mirror, and has no checkout to go by |
| A write replaces the origin, and leaves out the trust | Trust stays. Only a write that changes nothing else ends it | Trusting the client to send it back, which 5d20ddae doesn't |

## A push by name

`--repo` needs no word from the origin, but two later questions do: may the origin withdraw the commit, and may an earlier one replace it?

| Option | Against it |
|---|---|
| Store it as named | A purged secret stays until someone notices |
| Guess from the tracking branch of its name, or `origin/HEAD` | Built first. [CI's checkouts have neither](bugs/a-named-commit-outlasted-its-purge.md) |
| Guess from any tracking branch | A cleaned commit on another branch would give way to main. Bare clones have none |
| Always ask | Every private push would call the origin, and may wait for it |
| **Ask where there are readers. Until then, give it both guards** | Chosen. It needed one more kind of evidence, `unchecked` |

## What can't hold

- An origin that is reached by ssh or as a folder has no id. A fork that takes its URL, and that the user then pulls, counts as the project.
- `--repo` doesn't ask for the id, which is learnt at the next check. While a repository is private, a commit that its clone's tracking branches lack counts as named, though they may only be behind.
- Nothing shows that an origin has closed while its ssh host has never answered a stranger.
- After a force-push that no check saw as a loss, earlier snapshots show the replaced commit for the rest of their lives.
- Git can't tell a hidden ref from a deleted one. Such a ref is withheld, and comes back once it is listed.

## The oracle

`TestRandomGitLosesNothingLeaksNothingAndHidesNothing` plays random histories of commits, fetches, checkouts, force-pushes, forks and grants. Its oracle keeps, apart from the product, which commits each clone has had checked out and which the origin has had, and fails if a reader can get any other.
It missed the leaks of pushes by name, since it let every named commit stay. It now lets one stay only if the origin lacked it, and plays CI's checkouts, trust, and an older client's flags. `TestRandomOriginsThatClosePublishNothingPrivate` does the same for public clones.

Of 396 new seeds, four failed, each for a fault of the product's that is now fixed: [a hook](bugs/a-hook-brought-back-a-purged-ref.md) and [a push by name](bugs/a-named-push-published-a-fetched-ref.md) gave readers a ref, a named ref that its origin had was withheld, and a withheld one wasn't listed. The seeds from 1396 to 1499 are still to be run, at about 17 s of CPU each.
