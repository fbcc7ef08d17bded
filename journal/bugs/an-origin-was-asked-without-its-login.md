# An origin was asked without the clone's login

**How it showed.** A second reader gave a shared clone its login under `includeIf "gitdir:..."`, and then as a header in the clone's own settings, as GitHub's checkout action does. `git fetch` worked. `spur push` said that the origin didn't answer, and exited with 0, so CI would never have updated the repository.

**Cause.** The origin is asked from a scratch repository, which matches no `includeIf` and has none of the clone's settings.

**Fix.** The scratch repository gets the user's global settings as the clone sees them, and an `Authorization` header from the clone's own. The clone's other settings still don't count: they can run programs, or send the recorded URL to another server.

The same reading found two needless costs. A clone that was behind fetched the difference again each minute, only to word a notice. `spur up` now remembers the answer; trusting the tracking ref instead failed the random histories. And a partial clone fetched each new file in a call of its own, which took 13 s for 300 files on loopback.

**Test.** `TestOriginIsAskedWithTheLoginThatTheCloneUses`, `TestACloneThatIsBehindFetchesNothingWhileItsOriginRests`.

**Cost.** Two more runs of git for each question to an origin.
