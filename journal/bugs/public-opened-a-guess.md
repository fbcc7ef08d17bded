# `--public` opened changes that were a guess

**Found by** a model that read the manual's caveats.

**How it showed.** `spur push --public` on a private plain folder published whatever had come there since the last push. In a private clone, it published a fork's commit that was checked out.

**Cause.** The repository turns public after the push, so the server saw a guess with no readers. The client refused it only if the folder itself was another.

**Fix.** Under `--public` it refuses every guess. A push that changes nothing still opens what is indexed, as `spur repo set --public` does: the user can search that first, and a first `--public` has no more proof.

**Tests.** `TestPublicOpensNoChangedFileOfAPrivateFolderOnAGuess` and `TestPublicOpensNoForksCommitOfAPrivateClone`.

**Cost.** Such a push needs `--repo`.
