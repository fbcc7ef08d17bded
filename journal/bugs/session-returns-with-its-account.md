# A session returned with its account

**Found by** a model that tested sign-in and permissions.

**How it showed.** An account was disabled and taken off the roster by hand. Four passes later it was enabled, and its old cookie read private code.

**Cause.** No list shows sessions, so the sync found their users only by its own note of whom it had removed.

**Fix.** The catalog ends a user's sessions as they join the roster. Nobody signs in while off it, so those are all from before. Ending them at the removal was rejected: replacing a large roster would have to list all who left in one entry.

**Test.** `TestASessionDoesNotReturnWithItsAccount`.

**Cost.** Format 6, and one seek for each newcomer. Someone whom a single listing skipped signs in again.
