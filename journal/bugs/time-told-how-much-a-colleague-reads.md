# A search's time told how many more files a colleague reads

**Found by** a model that read the journal.

**How it showed.** It was read, and then shown by counted work. A caller who lacked a few of a kept group's lists took their files out of it, at a microsecond each.

**Cause.** Deriving one caller's masks from another's was work on files that the first can't read.

**Fix.** A group serves only callers who have all of its lists. Another caller builds a new one from their own files, of the lists that the two have in common, so a team still ends up with one.

**Test.** `TestWorkTellsNothingOfHowManyMoreFilesAColleagueReads`.

**Cost.** A team's masks are built twice, and again in each run where one of its lists ends. A quick first search still tells that someone who reads the same files has searched lately, as any shared cache does. Masks for each user would end that, at 100 to 200 ms for each large reader's first search of a full shard.
