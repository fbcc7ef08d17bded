# A cut download looked whole

**How it showed.** A download whose shard was lost ended as a normal 200, after 1 MiB of 31 MB, over HTTP/1.0 or through nginx with a plain `proxy_pass`. The review of 688d9fc found it.

**Cause.** HTTP/1.0 has no chunks. An answer with no length ends at the close, and the gateway broke it off with an ordinary close.

**Fix.** From such an answer's first byte until its last, the socket is set to reset when it is closed. So the kernel resets it even if the gateway is killed, which a reset
at the moment of failure wouldn't cover. The length can't be sent in its place: a range of lines, a page and an export don't know theirs.
An export that fails now breaks its connection too, after the line with its error, so that `curl` and a browser report the failure.

**Test.** `TestAnAnswerThatIsCutShortIsAnErrorToItsClient`, over HTTP/1.0 and through a real nginx.

**Cost.** Two system calls for a streamed answer over HTTP/1.0.
