# With many gateways, an overload made most searches late

**Found by** a model that reviewed the code, and then in the simulation of admission.

**How it showed.** A hundred gateways offered 900 searches a second to a catalog that could do 300. In ten seconds they refused none, and 8,652 of 9,097 came late. With 40 gateways, one full machine with no twin made 2,893 late.

**Cause.** Each gateway then has a search or two in flight. It took the delay of so few for a slow network, which no refusal would shorten. And it never had the twelve wide rounds in two seconds that show a full machine.

**Fix.** A search counts as alone only if the whole cluster has few in flight. From 24 gateways on, a delay that goes on growing is no distance, and four wide rounds show a full machine if their slowest calls are alike or ever longer. [The design's page](../one-state-of-the-load.md#many-gateways) has the figures.

**Test.** `TestManyGatewaysFindTheCapacityWhereverItEnds` and `TestNarrowSearchesHideNoFullMachineFromManyGateways`.

**Cost.** A sick machine's fits now sometimes pass for a line. Where one with no twin makes 12% of searches late, 40 gateways refuse 1% besides.
