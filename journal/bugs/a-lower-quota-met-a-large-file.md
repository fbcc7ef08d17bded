# A lower quota for etcd met a large file

**How it showed.** Found by reading, when the default quota was halved. On real processes, a member with a file of 42 MB, of which 29 kB were in use, was restarted with a quota of 32 MiB. All three members then refused writes.

**Cause.** etcd's quota counts its file, which never shrinks. A cluster whose etcd had once been full would have stopped all writes, revocations included, when its first member was upgraded.

**Fix.** A member defragments its file as it starts, if that frees at least `--etcd-quota-mib`. A file past etcd's own quota either does, or has more in use than pushes may take. The changelog has a line for that case.

**Test.** `TestAFileThatGrewUnderAHigherQuotaStopsNoWrites`. It wasn't tried with a file of 8 GiB.
