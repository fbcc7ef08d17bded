# Hidden oversized files slowed everyone's searches

**How it showed.** A million oversized files in a private repository slowed every search of content. A model that tested a shard's engine found it.

**Cause.** The count of oversized files in scope tested each one, readable or not.

**Fix.** It goes through the caller's sight and the query's qualifiers, as the other obstacles do.

**Test.** `TestHiddenOversizedFilesAddLittleWorkToASearch`.

**Cost.** None known. Those that the caller can read, and that are in scope, are still counted one by one.
