# Each pass compares the server with the source

`spur sync` acted when its own record changed. Whenever the server changed behind the record, by a restore, a rename or a push whose answer was lost, nothing put it right.
Nine of the review's bugs came from that.

## Where the admin's choice is kept

A closed remote with a public repository is either the admin's choice or a mistake, and the client must tell which.

| Option | Verdict |
|---|---|
| In the record, as before | A restore or a lost cache looks like a choice |
| A new field, set by `spur repo set` | Needs a change of the log, and misses programs that use the API. The server also can't know whether the remote was closed at that moment |
| A note in `source`, written by sync with `public: false` | Chosen. Public with the note can only have been set afterwards, by anyone's client, and a restore takes both back together |

The note holds a time, and the record the time of the last closing. A backup that brings back a choice from an earlier closing is thus seen through. If the record is lost as well, [the cluster's epoch](bugs/restore-and-lost-records.md) shows the restore.
A remote that opens and closes between two passes isn't seen at all.

The remote's answer and the host's word have a note each. With one, Gitea's stale "private", which no event takes back, hid the next real closing.

## Whose repositories are these?

The source named a list by the hash of its path. Two containers that both mirror `/config/urls.txt` would have deleted each other's repositories once records came from the server.
Adding the machine's name alone fails the other way, since a container has a new one at each start. So the source has both, and a list counts another machine's tag as its own if it has half of that tag's repositories.
A tag of an earlier release has no machine, so what it leaves behind is made private and reported, and not deleted.

## A force-push, or another repository?

| Proof | Verdict |
|---|---|
| The root commit, kept in the source | Needs each remote's whole history once, and changes every source, which earlier hooks refuse |
| Most files are alike | Passes a new repository from the same template, with its secrets |
| The host still gives the indexed commit by its id | Used. It fails once that is pruned, and under git's first protocol, which ssh often has |
| History in common within a clone of depth 10 | Used first, as it costs no request. Much deeper clones follow every merged branch |
| The indexed commit, or an early one from the record, is in the whole history | Used last, by a fetch without trees |

None is asked for where no one would gain: with no readers, and private or open to all. These were weighed by reasoning and by the tests, and not timed.

## The random test

`TestAPassPutsEverythingRight` mixes commits, force-pushes, closing and opening, moves, renames and deletions by the admin, replaced repositories, racing hooks with a token that can only push, killed passes, a cleared cache and restores.
It uses a list of URLs, a folder and a real Gitea at once. 688d9fc fails it in its first round. Its `-mirror-seed` and `-mirror-rounds` run other histories.
