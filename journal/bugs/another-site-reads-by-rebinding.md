# Another site read a loopback server by DNS rebinding

**How it showed.** A request with another site's name in both `Host` and `Origin` got public code from `/mcp` and the API. On a laptop, "public" means whoever can reach the port.

**Cause.** The check of origins compares `Origin` with `Host`, and after rebinding both are the other site's. The MCP library's own check had been turned off, since it refuses every reverse proxy on the same machine.

**Options.** Telling a proxy by its `X-Forwarded-*` headers fails, since a page can send those to its own site. Refusing unknown names on every address would stop each cluster that is reached by a name, until it is configured.

**Fix.** `HostNames` has the rule, for all routes but the health checks. On loopback, only addresses and the machine's own names pass, unless the peer is a trusted proxy. `--public-url` adds its name, and turns the check on everywhere.

**Test.** `TestAnotherSitesNameReadsNothingOnLoopback` and `TestWhichNamesAGatewayAnswersTo`.

**Cost.** A proxy on loopback that passes `Host` on, and that wasn't declared, needs a flag. Without `--public-url`, a server is still open to this on a private network by plain HTTP, and on a loopback address that it trusts as a proxy's.
