# A logout token signed its bearer in

**How it showed.** A back-channel logout token was accepted as its subject's. So was a JWT with a `crit` header that Spur doesn't understand.

**Cause.** Spur checked who had signed a JWT and for whom, but not what for. A provider signs logout tokens with the same key, issuer and audience, and the JWT library leaves `typ` and `crit` to its caller.

**Fix.** `checkPurpose` takes only the types of identity and access tokens. It refuses any `crit`, any `events` claim, since a logout token need not be typed, and any `cnf` claim, since Spur can't ask for proof of a key.

**Test.** `TestAJWTForAnotherPurposeLetsNoOneIn`.

**Cost.** A provider that gives its access tokens a type of its own needs that added to `bearerTypes`.
