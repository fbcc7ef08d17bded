# One glob took half a gigabyte

**Found by** a model that tested access and the clients.

**How it showed.** `path:` with eight pairs of choices, `**` and 8,100 `?` took 4 s and 380 MiB before its 400. Twelve at once ended a gateway, with no token.

**Cause.** Such a glob is written out once for each choice, and the size was checked only after the regex parser had read all that. Admission priced only wide classes.

**Fix.** One function writes out globs of paths and of names, from budgets of bytes that are the whole query's. Admission prices the choices. The first fix gave each glob of names its own budget and no price. A model that tested it showed that 32 of them took 0.4 s, and that one anonymous caller could so fail others' searches.

**Test.** `TestGlobsAreRefusedBeforeTheyAreWrittenOutAtLength` and `TestOnlyWideRangesAndManyChoicesMakeAQueryCostlyToParse`.

**Cost.** A glob that is over about 16 KB when written out is refused, though a few such used to be answered, in seconds.
