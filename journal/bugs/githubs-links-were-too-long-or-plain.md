# GitHub's links overflowed a proxy's buffer, or led to plain HTTP

**Found by** models that tested nginx and the web page.

**How it showed.** Behind nginx, a search of 30 repositories got 502. By a second public name, with no forwarding header, links began with `http://`.

**Cause.** Up to four links each held the query. Only the first public URL was known to have TLS.

**Fix.** Past 3 KiB only the next link is sent. A later public name that isn't known to be secure gets the first URL.

**Test.** `TestALongQuerysLinksFitAProxysBuffer` and `TestGitHubsLinksKeepToAnHTTPSPublicURLThoughAProxyDoesNotSaySo`.

**Cost.** A long query has no links to its first, last or previous page.
