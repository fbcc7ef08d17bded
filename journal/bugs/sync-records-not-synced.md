# A power cut could undo a sync's last record

**How it showed.** A model that tested power loss saw it by reading. No cut showed it.

**Cause.** Records were renamed into place with no sync of their folder.

**Fix.** They are written as all other durable files are.

**Test.** None of its own: a test can't drop a real folder's cache.

**Cost.** One more sync for each record that changes.
