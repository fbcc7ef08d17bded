# What dead files cost a search

On 1 GB of real code, `spur-lab shard engine` gave a member's query 0.81 ms of CPU at d26cf91 while the shard was fresh. With 0.3, 3 and 20% of its files dead, it gave 1.95, 6.6 and 11.5 ms.
Each dead path sent its chunk of 16 to a sieve of signatures. Each path now has a line of its own in the index, and the sieve is gone: 0.71 ms fresh, and 0.75 with 3% dead.
