# The large corpus on real machines

## The question

**What breaks when shards hold their real share of the corpus, and at five times the searches?** [The earlier runs](ten-minutes-at-the-peak.md) had a sixth of that share, an import of 30 s, and never more than the peak.

One machine can't say. It has no room for the corpus, its cores are full at an eighth of the processes, and its store isn't 14 hosts. Nor can it choose the gateways' waits and hedges, which trade packets on a real network for time.

The targets on one machine aren't all met, so this is half the width again: 1,008 shards in 504 processes, with half of the corpus, `--repos 225000`. A shard then holds what it would at full width. Sixteen gateways and eight clients' machines serve the import and five times the searches, and eight gateways the peak.
