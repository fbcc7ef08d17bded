# The peak on real machines since b65a846a

## The first visit: what do gateways and catalogs do at the peak?

[The last wide run](a-thousand-machines.md#the-third-run) found that beginning a search was much of the tail, and that the catalogs were the busiest role. It kept no profile, and many fixes have come since.
One machine can't say what those roles spend on packets, or what a search's steps wait for between real machines.

The smallest cluster that answers has all of the full width's gateways, catalogs, store and clients, under the whole peak. It has a fifth of its shard machines and corpus: 432 shards on 99 machines of one core.
