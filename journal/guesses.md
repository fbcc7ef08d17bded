# A guess never reaches readers

**Problem.** `spur push PATH` chooses a repository by the path. Each leak that came of this was patched by remembering more: which clones had
been in a folder, whether it had been divided, which rules had lately gone, and whether half of 16 paths looked the same. At d26cf91 that memory lay in a
source string, a commit's suffix and the follower, and seven bugs were left:

| Bug | Cause |
|---|---|
| Any shallow clone at a public repository's path was published | It couldn't be judged, so it was let through |
| A public folder gained what git's excludes ignore | Only `.gitignore` was read |
| It gained a moved clone without its `.git`, or what a folder above ignores | The memory was by path, and the rules depended on the path that was given |
| After `git init` above them, `--public=false` left clones public | A work tree was pushed alone |
| An ignored clone froze its folder, and no answer said so | Division |
| `spur push top/dist top` emptied `top/dist` | Two readings of one folder |
| A removed `.gitignore` still hid files | The memory of rules |

The last three came of safeguards against the others.

## Options

Only the chosen one was built here.

| Option | Against it |
|---|---|
| Remember more | A clone that arrives without its `.git` leaves nothing to remember |
| Always ask for `--repo` | `spur up ~/src` would need a flag for each folder |
| Let the client refuse a guess if there are readers | A grant can land during the upload, and a push token isn't shown readers |
| Let the server ask every push to say that it is named | It breaks every program that uses the API |
| **The client marks a guess, and the catalog refuses it as it lands** | A shared plain folder needs `--repo` each time, and an old client's push counts as named |

A proof needs no check on the server, since the push lands only on the commit that it was proved against.
`--public` is no name, except for a repository that never had files: a job that always passes it would have the first bug again.

## What followed

Discovery goes by the disk alone. `gitpush` went from 4,440 lines to about 3,700, and its tests from 2,696 to about 2,100. Some 100 of those lines moved to the API and the catalog.

- **A folder's other files are one repository.** Loose files used to be left out, so a nightly `spur push --public ~/src` would have published them after the upgrade. `--public` therefore doesn't apply to that repository.
- **Every `.gitignore` above a folder counts,** also outside a work tree. The upgrade tells users to push a subfolder by its own path, which would otherwise have shown what the folder above had kept out.
- **The scratch repository stays.** One `git ls-files` would be shorter. But it lists nothing in an ignored `dist/`, and misreads rules in UTF-16, which has leaked before. Git's excludes are put before the top `.gitignore`'s lines, which gives them git's own precedence.
- **`spur up` pushes only deletions** to a shared plain folder. At first it pushed nothing, so a deleted secret stayed public, in answers that called it stale. Deleting on the path's word alone would be a guess too: another folder there would gut the repository.
  So each push notes a hash of the folder's inode and birth time, and only that very folder may delete. That proves nothing of new files, since the leaks above all happened within one folder.
  A build that clears its folder would leave holes until someone named the repository. So a file must be gone at two checks, 15 s apart, and an empty folder deletes nothing. A slower build can still cause that. We took that risk over the secret.
  A repository that an earlier release pushed gets its note with its next push, or when `spur up` finds the folder unchanged.

## The typed origin

Twelve fields were parsed out of `source` by a regular expression in each client. They are now a message beside it, and `source` is the place alone.
A change of details no longer drops a repository's links, so a push token's special case went too.

Rewriting all rows at the upgrade would have changed the opaque source of another program that happens to end in `(id 3)`, and refused its next push.
So the catalog converts a source that has no origin as it reads it, in one function, and keeps the text until an origin replaces it.

## Cost

A work tree that is given is now searched for repositories. A push of Go's 11,478 source files with nothing new, five times alternately, on three cores of a busy machine:

| | d26cf91 | Now |
|---|---|---|
| As a work tree | 86 to 115 ms | 120 to 147 ms |
| As a plain folder | 0.91 to 1.15 s | 0.73 to 1.10 s |

The first version also searched the work tree's ignored folders, for the notice of what is left out, and took 181 to 278 ms where d26cf91 took 83 to 139. A bare repository and a push with `--repo` aren't searched.

## The test

`TestNoReaderGainsFromAGuess` plays 250 random steps for each of 12 seeds on the real binary. It saw 294 refusals and 18 proved changes. All 12 seeds fail on d26cf91, and 10 fail without the catalog's check.

Its first version passed without that check. It gave the push token by a flag that doesn't exist, and took the failure for a refusal. It now requires each failure to ask for `--repo`.
