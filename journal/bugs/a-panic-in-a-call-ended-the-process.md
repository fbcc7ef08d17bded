# A panic in a call or a tool would have ended a catalog, a shard process or a gateway

**How it showed.** No input that panics is known. A model went through each place that starts a goroutine, after [pushes had been mended](a-panic-in-a-push-ended-the-gateway.md). A gateway tries a failed call on the next replica, so one query would have ended them all.

**Cause.** Neither gRPC, the second transport nor the MCP library recovers a panic. Catalogs parse queries and match globs in such calls, and a shard compiles a query before its guard begins. That guard also passed on every panic that wasn't the runtime's own.

**Fix.** Each call, scan and MCP message goes through `panics.Catch`, and the guard takes any panic.

**Left alone.** The catalog's fold still ends the process. It applies an entry that is already in the log, with others' commands, and replicas that skipped different parts of it would disagree about who may read. A stack overflow can't be recovered; 55 files of 8 MiB, each of one construct nested to its end, caused none.

**Test.** `TestAPanicFailsOnlyItsCall`, `TestAPanicInAScanFailsOnlyItsRequest`, `TestAPanicInAToolFailsOnlyItsCall`, `TestGuardCatchesALibrarysOwnPanic`.

**Cost.** A deferred call for each request.
