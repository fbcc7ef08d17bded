# An ssh URL with its own port kept a repository public

**Found by** a tester of the clients.

**How it showed.** A list had the ssh URL that Gitea shows for a repository of a mirrored organisation. It turned private on the host, stayed public in Spur, and got its next commit.

**Cause.** A list's URL was matched with the listing by host, port and path. The ports of ssh and the web differ, and only the usual ones are left out.

**Fix.** An ssh URL is matched without its port and in any case, with the web's host and with the ssh URL that the listing gives.

**Tests.** `TestAListingSpeaksForEachURLOfItsRepositories`.

**Cost.** Another ssh server on the same host, with the same path, is taken for the organisation's. Its repository may then turn private, and never public.
