# A twin on a stalled disk kept shards missing

**How it showed.** A model that tested stalled disks froze one replica's disk, and emptied its twin's. All four shards were missing for 501 s, though the store had a checkpoint of each.

**Cause.** The frozen process greeted from memory, and then hung in its save. It was asked eight times for 30 s, for each shard. One that sent a piece every 29 s would never have been given up.

**Fix.** A twin has 30 s of credit, and earns more at 256 KiB a second. One that uses it up is asked for no copy of any shard for two minutes. The same scene is whole after 30 to 40 s.

**Cost.** A twin whose one save takes over 30 s sends that process's restores to the store.

**Tests.** `TestATwinThatIsSilentOrVerySlowIsGivenUp`, `TestATwinThatHasStalledOneCopyIsAskedForNoOther`.
