# A write to one team was redirected to another

**Found by** the review of 688d9fc.

**How it showed.** `PUT teams/evil/../acme/eng` got a 307, and a client that followed it replaced the members of `acme/eng`.

**Cause.** Go's router tidies a path by redirecting.

**Fix.** A path of the API that isn't plain gets 400. A team with such a name takes no members even if its slashes are escaped, since some clients tidy a URL themselves.

**Tests.** `TestRevocations`: "a write to a team reaches no other".

**Cost.** Teams of such names that exist must be replaced.
