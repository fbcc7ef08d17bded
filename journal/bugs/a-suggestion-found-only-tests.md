# The suggestion for a log line found only tests

**Found by** a model that tested the web page in a browser.

**How it showed.** For `DEBUG Using graph driver btrfs`, the suggestion found the tests that quote it, and not the `"Using graph driver %s"` that prints it.

**Cause.** Clients tried the looser query only if the first found nothing. Without a prefix there was no suggestion, since some file had the words.

**Fix.** An answer says when all its results are tests or documents, and clients then try the looser query too. A message that only tests have gets a guess at its value.

**Tests.** `TestAPastedLogLineThatATestQuotesLeadsToItsSource` and `TestASureSuggestionIsFollowed`.

**Cost.** One more search in that case, and the field `lacks_source`.
