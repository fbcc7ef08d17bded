# An unreadable source of `spur up` looked fresh

**How it showed.** A followed repository was damaged, or its path went away. Searches gave its old files with no notice.

**Cause.** Only a push that was refused as a guess was reported. A path that couldn't be listed was passed over before any push.

**Fix.** Any failed push makes a repository stale, if the server says that it came from that source. So does a folder that can't be listed, or a given path that is absent, as a disk that isn't mounted is.
It ends with the next push, or when another source takes the repository over.

**Options.** Calling every clone that has gone stale is simpler. But deleting one from `~/src` is ordinary, and its notice would never end. An unreadable path could also be pushed, so that it fails as others do. Each failure waits 30 s, though, and a folder that a build removes and makes again would wait with it.

**Tests.** `TestASourceIsStaleWhileItCannotBeRead` and `TestASourceThatWasDeletedOrHasMovedIsNotStale`.

**Limit.** A clone under a given folder that is now ignored, or has lost its `.git`, is only logged.
