# A drain never ended beside a machine that could build nothing

**How it showed.** A model that tested growing a cluster found it. A machine whose store wasn't mounted kept four replicas unbuilt.

**Cause.** A replica of a process that was up was given up only for lack of space.

**Fix.** A process reports the replicas that it fails to build. After `--rebuild-after` they are built elsewhere. Time alone isn't the test, since a slow restore would then start a second.

**Test.** `TestADrainEndsThoughAnotherProcessCanBuildNothing`.

**Cost.** Such a process takes no replica for another `--rebuild-after`.
