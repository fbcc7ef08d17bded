# The hook did nothing if it couldn't write its log

**Found by** a tester of the clients.

**How it showed.** By reading: in a shared repository, the log belongs to whoever pushed first.

**Cause.** A shell ends when the redirection of `exec` fails.

**Fix.** It replaces such a log, or goes on without one. Save the hook again to get that.

**Tests.** `TestPostReceiveHook`.

**Cost.** None.
