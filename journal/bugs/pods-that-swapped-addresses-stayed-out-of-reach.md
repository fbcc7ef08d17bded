# Pods that swapped addresses stayed out of reach

**Found by** a model that tested Spur's assumptions about Kubernetes.

**How it showed.** A gateway dialled a pod's name while DNS gave its old address, and reached the other pod. A minute later the status said "fully replicated", and stopping one more pod lost shards.

**Cause.** Nothing checked which process a connection had reached, and the wrong one answered pings.

**Fix.** A certificate has the address that its process advertises, and [callers refuse it under another](../what-a-connection-proves.md).

**Tests.** `TestAProcessIsRefusedAtAnothersAddress`.

**Cost.** None that was measured. Processes of 0.7.0 name no address, and pass.
