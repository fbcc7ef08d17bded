# Changing a large team in short entries

## The problem

A change of a team must hold whole or not at all, and one entry made it so. [For 200,000 members](bugs/large-team-stalls-the-catalog.md) that entry took seconds and gigabytes, in every catalog.

## Options

| Option | Outcome |
|---|---|
| A lower limit | Not built. Companies have teams of this size. |
| Short ids for teams, in one entry | Not built. With a short name the entry still took 1.2 GB and 10 s. |
| Write the difference ahead, as rows that count once a change commits | Not built. It writes least, but a removal that comes meanwhile would have to wait, or to mend those rows. |
| **Write a whole new roster ahead, and switch to it** | Chosen. No other write touches a draft, so nothing waits, and an abandoned one is swept away as an old roster is. |

With three catalogs on four busy cores, three replacements of 200,000 members took 4.1 to 4.4 s each, and the longest other write 0.1 s.

## What else was large

- A `PATCH` can name up to 500 KiB of users. The gateway drafts the changed team, and reads it again before each attempt at the switch. That command is dropped if the team was written after that read,
  by [the usual check of order](order-of-writes-and-reads.md#writes). So a team that never rests can starve a large `PATCH`, which then gets 503.
- A short `PUT` that empties a large team also switches rosters.
- Many parts could meet in one entry, so the leader counts their members.
- The fold doesn't know who is new at a switch. A draft notes whether it was given anyone who wasn't a member, which is all that an embargo needs.
