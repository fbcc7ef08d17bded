# A count at a snapshot gave one owner's files to another

**Found by** a tester of the fixes to publishing.

**How it showed.** One of an owner's three repositories moved to another owner. A count by `org` at an earlier snapshot then had one exact group of three files, under the new owner's name.

**Cause.** Shards group by the owners of the snapshot. The gateway named each group after one of its repositories, as that is called now. It came with the `snapshot` parameter.

**Fix.** The catalog also gives a repository's name at the snapshot, if that was another, and the group takes its owner from that. Answering 410, as for a query that names a moved owner, would refuse nearly every such count on a busy host.

**Tests.** The case "a count by owner goes by its snapshot" of `TestCounts`.

**Cost.** One more name in the catalog's answer, for a repository that was renamed since the snapshot.
