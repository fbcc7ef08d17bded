# A retry undid a revocation

**Found by** a tester of the clients.

**How it showed.** A proxy delivered `repo set --public` and answered 503. Someone made the repository private again and pushed a secret. The client's retry then made it public, and every command exited with 0. The same went for `team add`.

**Cause.** The client took a write that sets a value for one that is safe to repeat. It is, unless someone has taken it back in between.

**Fix.** A write is repeated after an unknown outcome only if it names a version, or ends one token. A key that the catalog remembers would keep the retries, but only for as long as it is remembered, and a proxy may hold a request for longer.

A push's base is a commit's id, which comes back when the push is undone, so a push isn't repeated either. `spur push`, `spur sync` and the hook start over from reading the server and their source, for 15 s. `spur push --public` gives up if the settings changed under its write and the repository is private.

**Tests.** `TestRepeatsOnlyWhatIsSafe`, `TestAnUnansweredPushIsNotSentAgainAsItWas`, `TestAnUnansweredOpeningIsNotRepeated`.

**Cost.** A command whose answer is lost now fails, where it used to try again for 15 s. A 429 is still retried.
