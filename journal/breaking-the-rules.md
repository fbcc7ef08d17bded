# Trying to break the rules

The rules for [folders](guesses.md), [stores](what-proves-a-store.md) and [healing](healing-deletes-nothing.md) each came with random histories by their own author.
This check was by one who had written none of them. It read each change for what it assumes, and staged the opposite on the real binary.

## What broke

| Assumption | History | Fix |
|---|---|---|
| A commit that git finds is the clone's own | Another project is cloned with `--reference` to a shared cache, at a shared repository's path. `spur push`, and `spur sync` of a folder, gave it to the readers | A clone that borrows objects must share history with the commit |
| A listed object is whole | A copy of a folder store has one empty bundle, as a full disk leaves it. `adopt-store` said that it had every object, the cluster took it, and the original was refused | On a folder, lengths are compared too |
| A backup has all that may heal | An absent segment returned to the store, and the cluster was backed up before a replica fetched it. The restored repository stayed damaged | A backup copies the kept segments that it can read |
| A folder has one repository | `--public=false` succeeded, and left a second name of the same folder public | It closes them all |
| Users know what is left out | `.github` left the index with no word. Clones under `--repo`, `dist/*`, or a `.gitignore` of `*` and `!*/` above the folder emptied a repository | A notice names each |
| Every test file has its tier's tag | Two in `test/repair` had none, so that package didn't compile in a plain `go test ./...` | They have it |

The random histories missed the first three because they have no such step.

Asking every clone for shared history would be simpler than the first fix. It would also refuse an amended first commit, and a shallow clone that is fetched in place.
Reading every object of a copy would catch more than lengths do, but pushes wait for that check. A bucket gets no check of lengths, since it lists only whole objects.
Hidden folders stay out: no rule tells `.github` from `.aws`. `dist/*` still counts, though the manual said otherwise, since skipping it would publish all that a list of exceptions keeps out.

The first test of the cut copy demanded that the cluster never be ready, and failed by chance. A copy may serve searches until its listing ends.

## What held

| Area | Tried |
|---|---|
| Folders | A nightly `--public` after a clone lost its `.git`; a new history at a public path, with and without `--public`; a dead linked work tree; folders that d26cf91 had divided |
| A stopped folder | Its answers said stale through a rename, a crash and 78 s. Only the first answer after the first start didn't, before any look at the folder |
| Healing | A segment stayed absent through two more losses of all shard disks, a deletion and a push of changes. The same from d26cf91's data, and through a recovery. All healed when it returned, and a copy without it was refused |
| Healthy stores | Nine copies in a row by `cp -r`, `-a` and `-al`, after stops and crashes under pushes, beginning with d26cf91's data. All took pushes |
| `stale` | 7,200 answers against a model, over 400 random grants, renames, deletions and reports, with `org:`, `repo:`, their negations and old snapshots. None told of an unreadable repository |
| The gateway | Other sites' names got 403 on all of seven paths but `/readyz`. `ref` got 400 in seven spellings, and in a search's or a push's body |
| Mirrors | A bad list beside a good one, two syncs of one repository, a rename, a paused sync, and a change from http to ssh |
| Lists and token files | 19 other ways of saving them gave the same result. An empty one gets a message that says so |

JWTs were only read, and the order of results and the leak through timing were judged by their tests alone. Nothing was tried on S3.

## What the rules allow

- A workspace that keeps its `.git` and fetches another project holds the indexed commit, so that project reaches the readers. [Since fixed](bugs/a-reused-workspace-published-another-project.md).
- `spur sync --public` of a folder publishes whatever replaces a public repository there, even a shallow clone. The same fix limits that to what it would publish as new.
- `spur push --public` of a private plain folder publishes what is there now.
- `spur up` calls a repository stale only when its push is refused as a guess. One that can't be read is only logged. [Since fixed](bugs/an-unreadable-source-looked-fresh.md).
- `spur recover` compares names alone, so it doesn't list a file that is cut short. Since fixed: it uses `adopt-store`'s check of lengths, and counts such a file as absent. The test of the cut copy now runs both.

## Tests that were removed or changed

The removed tests were compared by name, and most changed ones outside discovery by their lines. They test what was replaced, or have a replacement. These are looser, and rightly:

- A hook's setting names its repository, and any plain folder at the same path may replace a private one. Neither had an upgrade step, and both have one now.
- A clone that loses its `.git` joins its folder's private repository, with a notice.
- Two marked bugs now assert their stated limits: the snapshot that lacks a second, and the rollback of all disks.

## Two costs

An idle pass of `spur sync` had gained a `git show-ref` for each repository. By `GIT_TRACE` on ten, it starts 50 gits again, as d26cf91 does, where it started 60.

An unnamed push searches a work tree for inner repositories with two gits, which now run side by side. For Go's sources with nothing new, 15 times alternately on five busy cores:

| | Median | Range |
|---|---|---|
| d26cf91 | 98 ms | 77 to 165 |
| In turn | 134 ms | 120 to 190 |
| Side by side | 112 ms | 101 to 142 |
