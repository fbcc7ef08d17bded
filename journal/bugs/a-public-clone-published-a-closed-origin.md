# A public clone went on publishing an origin that had turned private

**How it showed.** A model that tested syncs and clones made a public clone's origin private, and pushed a secret to it. The next pass fetched that with the user's login, and strangers found it.

**Cause.** Spur asked the origin as the user, and indexed what it fetched.

**Fix.** [Nothing that is fetched is indexed](../evidence-for-readers.md). A public repository's origin is also asked as a stranger. If it was open and now refuses, the repository turns private.

**Cost.** One or two more requests for each check of a public clone. One that an earlier release published from a closed origin turns private, until the admin opens it again.

**Tests.** `TestAPublicCloneTurnsPrivateWhenItsOriginDoes`, `TestACloneThatWasPublishedWithAClosedOriginStaysPublic`, `TestAnOriginThatClosesTurnsItsPublicClonePrivate`.
