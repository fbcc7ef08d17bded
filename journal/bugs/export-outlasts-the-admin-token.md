# An export outlasted its admin token

**Found by** a model that attacked the fix for removed readers.

**How it showed.** After its token had left the file, a paused export delivered all its files.

**Cause.** The check for each piece asked only the catalog, which knows nothing of admin tokens, JWTs or their keys.

**Fix.** The gateway resolves the request's credentials again before each later piece of an export, a page or a download.

**Test.** `TestAWithdrawnAdminTokenGetsNoLaterPieceOfAnAnswer`.

**Cost.** A JWT's signature is checked for each piece, and an export ends when its JWT expires.
