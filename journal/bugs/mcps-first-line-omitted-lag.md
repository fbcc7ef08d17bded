# MCP's first line omitted lag

**Found by** a model that tested clients and connectors.

**How it showed.** A lagging page with a cursor began with `Best matches`, and a lagging count with its total.

**Cause.** One word was chosen, and paging came first. Counts and definitions knew only `PARTIAL`.

**Fix.** One function gives all the warnings, for each of those tools.

**Tests.** `TestOnlyAWholeAnswerIsCalledComplete`.

**Cost.** Only its second line says that more files match on such a page.
