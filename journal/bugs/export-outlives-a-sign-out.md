# The page saved an export after a sign-out

**How it showed.** Found by the review of 688d9fc. An export went on while its tab said that the user was signed out, and then saved private code.

**Cause.** Nothing but its own Cancel button could end an export.

**Fix.** Whatever empties the page cancels all exports. Before it saves, an export asks the server whether the session still stands, since a revocation reaches no tab by itself.

**Test.** `TestPage`: a sign-out ends an export, a revocation ends an export.

**Cost.** One request for each export. One whose token runs out midway saves nothing.
