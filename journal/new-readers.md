# What a new reader may see

## The problem

Access was checked at the present epoch only, and content was read at the snapshot's. Two ordinary sequences leaked:

1. Remove a secret, make the repository public, and read it with a snapshot or cursor from before. Snapshots last six minutes.
2. Push the removal, and make the repository public as soon as the push is acknowledged. The change of settings is visible
   within one entry, but the push only once shards have staged it. In between, strangers were shown the old commit.

The first was designed in: a test required that a later page see a new grant, and the scan had a third audience
(readable now, but not then) to serve it.

## Snapshots

A location now counts only if the caller could read it at both epochs. That removed code: the third audience, the list of
repositories changed since the snapshot, and the rule that put such files in the last tier. Reader lists at the content epoch are all that a
shard's index needs, and the present epoch only filters.

## Pending pushes

These were weighed on paper; only the last was built.

| Option | Against it |
|---|---|
| The client waits for its push before opening the repository | Only protects clients that know |
| The gateway holds the whole change back until the push is searchable | A change often removes readers too, and a removal must hold at once. A gateway that dies loses the change |
| Shards get an interim access word: the readers common to the old and new settings | A word names one list of principals. Someone who moves from `team:a` to `user:x` is in neither intersection, and would lose a repository that they could read all along. Every change also rewrites the repository's locations twice |
| **An embargo**: the word changes at once, and the catalog remembers the word before | Each search looks through the embargoes that hold at its epoch |

An embargo is (repository, word before, push number, epochs). A search withholds the repository if its caller can't read the word
before. That is exact for any mix of users and teams, [if the teams are those of that time](rights-in-time.md). Several changes stack: each reader waits only for the pushes before their own grant.
The cost is one test of a bitmap for each embargo, and there is one only where readers are added while a second or later push is pending.
The lag report already walks all pending pushes, so the order of the cost is unchanged.

An embargo holds a use of the old reader list. Without that, a long outage would let the horizon drop the list, and the old readers would wait too.

A withheld repository is reported as lag however young its push is. Otherwise the answer would be empty, complete and silent.

## The size of a scope

`org:X` asked only the shards of X's repositories, unless X had over 32. That count included private ones, so with a shard down,
`shards.missing` told a stranger that X had many. Counting only readable names would scan all of a large owner's rows on every search by a
stranger. Always asking every shard would send 15% of searches to 2,000 shards. So repositories are now also listed by audience
(a reader list, or an owner's public ones), and the scope is read from the caller's own audiences. The same table says whether an owner has
anything readable, which the hint for a mistyped `org:` needs.

## What I nearly got wrong

The first plan applied the new rules to every entry. But a replica that replays old entries with new code must reach the same rows as one that
applied them with old code. An embargo keeps a list alive longer, which changes the ids that later lists get, and shards store those ids. So
entries have a new format, and old ones fold exactly as they did. For the same reason the new table is filled by logged entries, and not on opening.
