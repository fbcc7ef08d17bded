# Another pusher's private repository turned public when it moved

**Found by** a tester of mirroring.

**How it showed.** It moved into a folder that another `spur sync --public` mirrored.

**Cause.** Only the mirror's own private repositories were compared with a new one's history.

**Fix.** All of the server's are.

**Tests.** `TestAPrivateRepositoryOfAnotherPusherStaysPrivateWhenItMoves`.

**Cost.** Under `--public`, a commit and a name in memory for each private repository, and a fetch of each new remote's commits if there is any. An open project stays private, with a warning, if a private copy of it is indexed.
