# A cut download looked whole under TLS

**Found by** a model that tested behind nginx.

**How it showed.** With nginx's defaults and TLS to the gateway, a download that a kill or a revocation had cut gave `curl` 200 and no error.

**Cause.** [The first fix](a-cut-download-looked-whole.md) resets the connection. Under TLS, nginx passed that on as an ordinary end, and a file's text has no end mark of its own.

**Fix.** Over HTTP/1.0, a text of several pieces is read once to measure it, and then goes with its length.

**Test.** `TestALongTextGoesWithItsLengthOverHTTP10`.

**Cost.** Such a text is read twice. `proxy_http_version 1.1` avoids that.
