# A silent web server closed a clone, published a hidden branch, and kept a purged secret

**How it showed.** A model that tested ssh origins dropped their host's https connections. At the first check after an upgrade, that turned a public clone private. During `--public`, it published a branch that the host hid from strangers. And a commit that ssh no longer listed stayed public.

**Cause.** Silence had three meanings, and an error from the host ended the inquiry before it had reported any loss. A failure of the API that gives the id did the same.

**Fix.** Silence only keeps the origin from vouching. A loss needs just the login's listing, so it is reported all the same. An ssh host that has never answered still vouches for the followed branch, which would be published whatever the answer. It vouches for other refs only if its name has no address, or nothing listens there.

**Cost.** Where a firewall drops https, a public clone's refs need `--repo` or trust. An upgraded clone whose host has no web server is stale until `--public --repo`. A web server that refuses connections just while a clone is first published passes for none, until it answers.

**Tests.** Those of `originweb_test.go` in `gitpush`.
