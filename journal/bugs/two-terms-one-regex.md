# Two terms were read as one regex

**Found by** the review of 688d9fc.

**How it showed.** `retry -path:/vendor -path:test/` excluded nothing, with no hint.

**Cause.** A regex closed at any later slash that ended a term.

**Fix.** The slash that ends a later `path:` term closes none. No other qualifier's value ends with a slash, so regexes such as `/at user:\d+/` are read as before.

**Tests.** `TestALaterPathTermClosesNoRegex`.

**Cost.** A regex whose last word begins with `path:` needs an escape.
