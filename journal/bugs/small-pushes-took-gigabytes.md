# Short pushes took gigabytes in a gateway

**Found by** a tester of the core.

**How it showed.** 200 full pushes of one file each, against a tree of 99,000 files, took a gateway from 200 MB to 6.1 GB.

**Cause.** A push was charged only for its body, unless the stored tree had 100,000 files. Each file that it removed was an operation in its open bundle. The windows of its scan, and the runs that it made merge, were in no budget either.

**Fix.** A small push works out what those will take, from the sizes of the stored runs, and reserves that in a budget of its own. One that needs under 128 KiB reserves nothing. Calling such pushes large would have been shorter, but they would then wait for a backlog, which the manual promises they don't. The same 200 now peak at 448 MB.

**Tests.** `TestSmallPushesThatRemoveManyFilesShareABudget`.

**Cost.** One token has two such pushes at work at a time, if each removes 90,000 files. The 200 took 24 s on three busy cores.
