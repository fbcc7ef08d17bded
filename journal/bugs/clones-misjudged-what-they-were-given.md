# Clones misjudged which refs they had been given

**Found by** a model that tested the earlier fixes.

**How it showed.** A deleted branch or tag stayed public if its bare repository had a backup named `origin`, or was a shallow or `--no-tags` mirror. That came with the rule that keeps the refs which a clone never had. And refs that the remote still had were deleted by `clone --origin`, by `git init` with a pull of one branch, and by a single-branch clone with a second remote.

**Cause.** The rule knew only the name `origin`, read all remotes' refspecs as one, and asked bare repositories for a reflog.

**Fix.** `supply` reads the clone's own remote alone. A mirror is given every ref, and a repository that only fetched named refs isn't. A shallow bare repository has had a ref whose commit it holds outside `HEAD`'s history.

**Tests.** `TestABareRepositorysDeletedRefsGo` and `TestNoKindOfCloneDeletesRefsThatItWasNotGiven`.

**Cost.** Four more runs of git when the source lacks an indexed ref.
