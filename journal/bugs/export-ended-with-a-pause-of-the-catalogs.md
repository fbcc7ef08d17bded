# A pause of the catalogs ended an export

**Found by** the reproducer of an export's lost pin, which failed once on a busy machine.

**How it showed.** The catalogs paused for 20 s while an export was still writing. It ended with `unavailable`, and no cursor.

**Cause.** An export asks the catalog for names and rights as it goes, and gave each call only as long as a search does. On an idle machine, that export was already waiting for its reader when the pause came.

**Fix.** Those calls are repeated for a minute. One longer call didn't do: the connection ends first. Nothing is sent meanwhile.

**Test.** `TestAnExportOutlastsAPauseOfTheCatalogs`.

**Cost.** In a longer outage, an export keeps its memory for that minute before it fails.
