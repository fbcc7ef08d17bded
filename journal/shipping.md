# Shipping: the chart and the image

**The problem.** A trial as a company would run Spur found no chart, no version, and a Dockerfile that had never been built. Shard processes and catalogs had no probes, and a gateway refused its Service's name. `spur up` printed nothing for 84 s, though searches already worked.

## Zones and rollouts

A shard process must know its zone, and a rollout must never stop both replicas of a shard. These options were weighed by reading, and only the last was built.

| Option | Against it |
|---|---|
| A StatefulSet for each zone, with the zone in its flags | `helm upgrade` rolls all three side by side, and disruption budgets don't bind rollouts. It needs `OnDelete`, and an operator or a script |
| One StatefulSet, and an init container that reads its node | It needs a ClusterRole, a token in each pod, and a client in the image |
| `spur machine` in each pod | One probe and one memory limit would cover four roles, and the zone is still unknown |
| **One StatefulSet, and the zone label that Kubernetes copies to the pod** | It needs 1.35. An older cluster gives an empty zone, with which Spur would run, so an init container refuses that |

A pod is its own `--machine`. The node's name would change with each rescheduling, and zones already keep replicas on different nodes.

## When is a shard process ready?

The leader knows best, since it also hears whether gateways reach the process. But its status costs O(shards), and a thousand processes are each probed every 2 s. So a process judges itself: each assigned replica is proved, is warm, and has applied what the log held when it opened.
It can't see that DNS still gives its old address. `minReadySeconds` covers that in a rollout. Disruption budgets ignore it, so evictions in quick succession can make answers partial for that long.

## Testing without containers

Rendering the chart, and restarting its commands in a loop of the test's own, would prove nothing about order or placement. So the test runs the real scheduler and controllers, and stands in only for kubelets and DNS.
Its kubelet does nothing while a search is tried. So a search may be repeated on a busy machine, and still can't pass if a shard has no replica left. The test takes 34 s on three cores.
