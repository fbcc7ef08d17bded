# The roster held 200,000 people

**Found by** a model that tested sign-in and permissions.

**How it showed.** Of a mock's 200,500 accounts, 500 got 401 for good.

**Cause.** The roster is a team, and a team was only as large as one request or answer. A host's listing also ended at 10,000 pages.

**Fix.** A team grows to 5 million by changes of up to 1,024, as the sync makes them, and is read in pages. Listings may have 100,000 pages.

**Test.** `TestTheRosterOutgrowsOneRequest`.

**Cost.** Format 6. On a busy machine, adding 3 million through the API took 188 seconds, and reading them 27, which each pass does for each such team. No sync of that size was run. A program that reads such a team must follow its cursor. The audit line for a `PUT` over one compares only its first page.
