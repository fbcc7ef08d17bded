# Writes that their caller gave up on

## The problem

Pause a gateway, send it a grant, and close the connection. Revoke through another gateway. When the first wakes, it reads the
request from its socket and submits it, and the revocation is undone. The request's context doesn't help: net/http notices the close on another
goroutine, which races with the handler.

## Options

These were weighed on paper; only the last was built.

| Option | Against it |
|---|---|
| `If-Match` alone | Only protects clients that use it. It is offered too |
| A deadline in the command | Needs clocks that agree, and a pause shorter than the deadline still loses |
| Ask the kernel whether the client is there, then submit | The gateway or the catalog can be paused just after the check |
| **Read the newest epoch, ask the kernel, then submit on the condition that the target hasn't been written since** | One more read of the catalog for each write |

The order is the point. Anything that the client does after leaving begins after the check, and so lands after the epoch that was read. A pause at any
place is then harmless. If the condition fails and the client is still there, the gateway goes round again, so concurrent writers never see it.

A push already reads its repository before its body, and lands only if that is unchanged. It needed just the check of the socket.

## Details that mattered

- A later write that changes nothing still counts. Revoking what was never granted is exactly the case.
- An emptied team keeps its row, and a freed name keeps its stamp until the horizon. Behind the horizon a missing name counts as changed.
- A later push overtakes a grant or a deletion, but not a revocation. Otherwise a busy repository could starve its own revocation.
- Revoking a user's tokens is never overtaken. It spares the tokens that were added after its epoch.
- HTTP/2 cancels by a frame on a live connection, which the kernel knows nothing of. Gateways now speak HTTP/1.1 only.

## What it can't do

If the network hides the close from the gateway's machine, nothing on that machine can know. `If-Match` covers that.

## A test that proved nothing

The first test paused the gateway once, for 48 abandoned writes, and passed on the old code too. The likely cause is that the pause was long enough for the gateway to
lose its connection to the catalog, and every request noticed its client's close while that was dialled again. It now pauses briefly for each write.
