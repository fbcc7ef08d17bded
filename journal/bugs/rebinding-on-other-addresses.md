# Rebinding worked on every address but loopback

**Found by** a model that tested the manual's caveats.

**How it showed.** Another site's `Host` read code on a private network.

**Cause.** Without `--public-url`, only loopback was checked.

**Fix.** Every request is checked.

**Test.** `TestWhichNamesAGatewayAnswersTo`.

**Cost.** A cluster that is reached by a name in DNS needs the flag.
