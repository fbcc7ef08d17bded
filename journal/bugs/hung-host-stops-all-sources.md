# A git host that hung stopped every other source

**Found by** a tester of the clients.

**How it showed.** An organisation's host was paused. For minutes, a healthy host's remote stayed public after it had closed, and another got no commit.

**Cause.** A pass started its jobs in order, and the hung host's took every slot, for a minute each.

**Fix.** Each host has its own slots, and its own place in the pass. Four hosts must hang before they hold up a fifth.

**Tests.** `TestAHostThatHangsHoldsUpNoOther`.

**Cost.** Up to four times as many fetches and pushes at once, with several hosts. A listing that hangs still delays each pass by its minute.
