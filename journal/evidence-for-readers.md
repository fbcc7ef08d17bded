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
| `--repo` pushes a commit that the origin's tracking branch reaches, or a tag that any does | It is stored as the origin's, so the origin can withdraw it | Storing it as named, which would keep a purged secret until someone noticed |
| A private mirror's host gives no id | Its commits have the evidence `path`, which admits nobody until the admin trusts the source | Asking only once there are readers: a fork may have taken the path by then |
| A list names a clone's path | It needs trust, as any mirror with no id does | Treating it as a clone: it is fetched like a mirror, and has no checkout to go by |
| A write replaces the origin, and leaves out the trust | Trust stays. Only a write that changes nothing else ends it | Trusting the client to send it back, which 5d20ddae doesn't |

## What can't hold

- An origin that is reached by ssh or as a folder has no id. A fork that takes its URL, and that the user then pulls, counts as the project.
- `--repo` never calls the origin. So the id is learnt at the next check, and a tag that is on none of the origin's branches counts as named.
- A snapshot needs a reader's right then and now. So once a repository is readable again, a snapshot from before it was withheld shows the lost commit for the rest of its life, as after any force-push.
- Git can't tell a hidden ref from a deleted one. Such a ref is withheld, and comes back once it is listed.

## The oracle

`TestRandomGitLosesNothingLeaksNothingAndHidesNothing` plays random histories of commits, fetches, checkouts, force-pushes, forks and grants. Its oracle keeps, apart from the product, which commits each clone has had checked out and which the origin has had, and fails if a reader can get any other.
