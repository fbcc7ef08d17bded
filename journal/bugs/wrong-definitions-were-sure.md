# Wrong definitions were called sure

**Found by** models that tested the web page and the clients, and that tried inputs from users of other tools.

**How it showed.** A click on Java's field `size` led surely to the method `size()`. A call in C led to another file's `static`, or to a macro for Windows. In JavaScript, `#save`, `var`, a second declarator and `export { a as b }` each led to a namesake.

**Cause.** Any lone candidate was sure, however it had been found.

**Fix.** [Each step needs proof](../sure-needs-proof.md). An answer without it also offers the name's other definitions.

**Test.** `testdata/proofs.txt` in `internal/search/follow`.

**Cost.** A click in C reads headers, and one in a class reads its bases. An answer that isn't sure searches other repositories too.
