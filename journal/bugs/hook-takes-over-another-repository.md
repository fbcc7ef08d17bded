# A hook with `spur.repo` took over another source's repository

**Found by** a tester of the clients. 688d9fc did the same.

**How it showed.** The admin deleted a hook's private repository, and gave its name to a public project. The next `git push` replaced that with the private code.
A private copy of a public bare repository, made with `cp -a`, pushed to the public one too.

**Cause.** The hook passes `spur.repo` as `--repo`, which skips every check of the source. [An earlier fix](hook-made-a-second-repository.md) told the two apart only for renames and branches.

**Fix.** A hook's name is only a name, and its push gets all the checks of one without `--repo`. The second flag, for a name that was typed just now, is gone.

**Tests.** `TestAHooksConfiguredNameTakesOverNothing`.

**Cost.** After a move, or a history that was rewritten and pruned, such a hook needs one `spur push --repo`, as any other does. A hook that an earlier release wrote can't be told from a typed command, and must be saved again.
