# One door for every route

## The problem

The review of 688d9fc found a dozen ways for one caller with no token to stop a gateway. Each was something that happened before the queue or beside it:
a body was read, a cursor decoded, a query parsed, a list fetched, an MCP server built. Each handler had to remember its own deadline and its own turn.

## What was chosen

A route says what kind of load it is, in the table of routes, and `gateway/door.go` does the rest in one order: whose request it is, whether it may call the route,
its body, its memory, its turn. The MCP server and the web page are routes too. Tests list the routes from the router, so a new one is covered.

- **Local work has a small bound of its own.** The queue's limits follow what the shards report, and a flood of lists leaves the shards idle. So at most 60 ms of work
  in the gateway and the catalog is in flight, of which a caller may have half. A caller with none may always begin one cheap step.
- **The door's memory is apart from the searches'.** A tool call holds memory while it makes a search. In one pool, a caller's tool calls could take all of its share and starve their own searches.
  Writers have a pool of their own, so that a flood holds up no revocation.
- **A slow client is dropped only when its memory is wanted.** A shorter timeout would break a paused `spur export | less` on an idle gateway, and a client that reads a little defeats any timeout.
  A reserve alone isn't enough either, since a page that looked small can stall too.
- **A tool call's turn ends when it calls another route.** A heavy caller has one place, so the inner request would wait for the outer.

These options were weighed by reading, and only the chosen ones were built.

The admin and tokens that can push got [lines of their own](bugs/writers-flood-has-no-bound.md) later.

## What `/readyz` says

The API's description was changed to say only that searches work, and has its old words again. They hold from the first 200 on, as they did at 688d9fc, except in an outage that stops only pushes: of the object store, or a full etcd.
All gateways would see that at once. If it failed the check, a load balancer would drop them all, and stop the searches that still work.
