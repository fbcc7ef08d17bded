# A mistyped `repo:` walked all of its caller's reader lists

**Found by** a model that tested the catalog at size.

**How it showed.** For a reader of 200,000 lists, the typo took 664 ms, and so did each page of `GET readable`. One user's typos took four cores of the catalog, and others got 503.

**Cause.** The hint listed the caller's repositories, which opened an iterator for each list. Nothing bounded that, charged it, or stopped it when its caller had gone.

**Fix.** One iterator reads all lists. The work is priced beforehand: past 10,000 lists the hint is left out, and a page of the list takes its turn among the long reads. It is charged to the caller, and stops when they have gone.

**Test.** `TestAReaderOfVeryManyListsIsChargedForThem`.

**Cost.** Such a caller gets no suggestion for a name without its owner. A page still takes a step for each list.
