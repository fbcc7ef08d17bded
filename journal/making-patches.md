# Making patches

## The problem

A [history](history.md) is made by whoever pushes the branch: a laptop, a CI job, a hook or a sync. Each must send the same bytes for the same commit, or forks share nothing and sums go wrong.
A hundred thousand commits must take minutes and bounded memory, and a pusher that dies must leave no purged secret searchable.

## Who compares the files

| Option | Outcome |
|---|---|
| Read every version with `git cat-file`, and compare in Go | Decoding comes first, so it is the simplest. But every version crosses a pipe, which is some 50 times the head, and another diff names other commits than `git log -G` where lines move. Not built |
| `git log -p` in the user's repository | Attributes, `diff.interHunkContext`, `GIT_DIFF_OPTS`, grafts and replacements all change it, and only some have a flag. Not built |
| **`git diff-tree --stdin` in a scratch repository that borrows the objects** | Chosen. It has no settings, and no list of shallow commits, so a cut history is an error and never a false root |

Git looks for a NUL in a file's first 8,000 bytes, and Spur in all of it. So git's hunks serve only if both files are plain. A file is plain if the one before it was and the hunks hold no NUL,
so an import reads few files whole. The others, such as UTF-16, are decoded and then compared. That matters: Rails and PostgreSQL have each committed a long text with a NUL in the middle, and mended it later.

## Which commits

`git rev-list NEW ^OLD` ends its search by dates. With wrong clocks it lists old commits again, which would repeat their patches as side commits. Listing the whole history for each merge costs a second for every 100,000 commits.
If any old commit is listed, one of them has no listed parent, so only those few are put to `git merge-base --is-ancestor`. A test has clocks that fool git.

After a force-push the base is where the mainlines part. A clone that lacks the old commit sends the whole history, and uploads only the patches that the cluster lacks. Searching for a base by trial was dropped, since a trial that succeeds cuts the history short.

## Parts

A push's header counts its lines, and a retry sends them again, so patches wait in a file. The contract first had one push for a whole history. But a busy branch would move before an import ended, and each failure would begin again.
So a push may be `unfinished`, and holds 50,000 lines or 128 MiB. The history is withheld between parts.

## The flag of a pusher that keeps running

If `spur sync --history=public` enforced its flag at each pass, it would reopen a history that the admin had just closed. If it applied only to new repositories, as `--public` does, nobody could turn it on for an organisation.
It applies once for each repository and value, which the sync's record remembers.

## Results

[The manual](../docs/performance/pushes.md#history) has the figures. No code was tuned on those three repositories.
For eight patterns, `git log -G` named 11,810 commits, and Spur all of those. Without merges, Spur named six more. Five turned a file binary or back, which removes or adds all its lines. In the sixth, `git show` agrees with Spur.

A warm first page was over 4,000 times quicker than git's whole log through the API and MCP, for all but the common word, where it was 430 times. The command line takes about 80 ms to start on that busy machine, so it was 400 to 2,800 times quicker. The page, at 116 ms, was about 450 times quicker. Both miss the goal of 1,000 for Rails and Django.
On Rails, `rev:at.time` counted as many lines as `git grep` for three patterns at three dates.

## What failed

- A byte-order mark is text anywhere but at a file's start. A line put before it changes a line that git calls unchanged, so such files are decoded first.
- **History** began as a button beside the exports. That made the heading wrap once the totals came, which moved the results. A browser test of the reader's place found it.
- The checker's repositories with histories first began with the run's name, so its other rules took them for ones that it had never pushed.

## Dates are still slow

A first push of Django spends 3.3 s of CPU on dates, and the goal is about 0.4. Listing its 34,267 commits takes git 0.5 s, comparing only their top folders 0.7 s more, and all folders 2.7 s.
So no pruning of folders could meet the goal while a revert counts as a change, and none was built.
