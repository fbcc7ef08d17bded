# A limit on the files that a shard process holds

This limit is gone, since [tables are on disk](locations-on-disk.md#memory-decides-no-push).

## The problem

Each file has rows in a shard process's memory, and nothing limited their number: [two earlier trials](bugs/stored-paths-add-up-in-memory.md) showed that only a refusal before the acknowledgement can.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What is limited? | The bytes of each process's tables, to 40% of its memory. A merge of runs needs as much again | A number of files, which would tell nothing of others' content. A full shard needs one for every 500 bytes of memory, and the worst file takes about 500, so it would protect nothing. Free memory: on a shared machine, refusals would come and go with other programs |
| Who refuses? | The leader, which hears every process and takes every push | The gateway, from a figure that it read earlier. Ten pushes at once would each see the same room |
| Pushes that no report has yet? | Each is promised its worst case, until 5 s after it is published | Its growth in the log. That would outlive a leader, but it changes the fold |
| A process that is down, or a new leader? | The log keeps each process's room, and one that is absent is charged for what it misses | [Three others](bugs/the-leader-forgot-the-room-for-files.md) |
| Which pushes? | Those that add a file and touch a full process | All, while any is full. One small machine would stop the cluster. Deleting and healing are always taken |

A push is priced from its own lines: every file as new and private. `TestTablesGrowByNoMoreThanAPushIsCharged` holds the prices to the real tables.

## Private code

The memory that is used does depend on content: a blob that the shard has already takes about 80 bytes less. With an exact limit on that, someone could push up to it and then try a guess at a private file.
So the limit is on a price, in which only public files share anything. [Blurring alone wasn't enough](bugs/the-room-for-files-confirmed-a-guess.md). A refusal gives no figure. It does tell that the cluster is full, as any limit on a sum must.

## What remains

- Public files that [turn private](bugs/changes-of-settings-filled-the-tables.md#still-open-turning-private) take more room than they were admitted with.

These holes were closed later: [pushes that counted twice](bugs/a-flood-hid-the-room-of-others.md), [changes of settings](bugs/changes-of-settings-filled-the-tables.md), [named blobs](bugs/named-blobs-passed-the-room-for-files.md), [one owner](bugs/one-owner-used-up-the-room-for-files.md), and [new leaders and shared machines](bugs/the-room-for-files-was-given-twice.md).
