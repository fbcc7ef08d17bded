# Rebuilding lost locations from the trees

## The problem

A checkpoint at epoch C has lost a run of locations, and no replica is left. Its content is whole, and so are the trees. But trees are kept only back to
the snapshot horizon, and C is usually older. The options were reasoned, and only the last was built.

| Option | Judgement |
|---|---|
| Mark the repositories as damaged, and have the leader push each again by id | It would serve other damage too. But it is an entry for each of millions of repositories, touches every shard, and needs a way to end damage that the log lacks. The content must be kept from the sweep meanwhile. |
| Rebuild at the head, and skip the log | It must stage every bundle since C without publishing it, and pin one snapshot for as long as all trees take to read. |
| Undo the later pushes, to get the trees at C | It reads the log and its bundles backwards, which nothing else does. |
| **Put later trees in at C, and replay the log as usual** | It changes neither the log nor any other shard, and each page of repositories has a snapshot of its own. |

## Why that is right

Take a repository's tree at an epoch H from C on, and one location. If a push after C changes it, replaying decides it, whatever was put in. If none does, it
was the same at C as at H. A file whose content the checkpoint lacks must have come later, and is left to the replay. A repository's readers go the same way.

Before H the shard may be wrong, so its `Floor` becomes the newest H. A replayed push may name content that is in no tree any more, so a shard drops none until the horizon has reached its `Floor`.

If a segment is lost too, absent content may be lost or only later, and its repository is marked as damaged either way. So is one whose tree can't be read.
