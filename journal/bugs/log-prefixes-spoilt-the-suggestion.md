# Two loggers' prefixes spoilt the suggestion

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. For a pasted line of Redis's log, or of Logrus's, the suggestion found nothing.

**Cause.** A prefix could have neither a date in words nor a level of four letters, so those were taken for the message's own text.

**Fix.** It can have both, and Redis's process and sign.

**Test.** `TestAPastedLogLineLeadsToItsSource`.

**Cost.** None.
