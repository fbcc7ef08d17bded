# One bad line of a push took seventeen times its size

**How it showed.** A request of 1.4 MB unpacked to a field's name of 319 MiB, and took 5.5 GB of a gateway. A model that tested the write path found it.

**Cause.** The JSON library quotes a name whole in its error, which was copied several times before it was cut.

**Fix.** A line is refused, before the library sees it, if it has over 1 MiB besides the string in `content` or `content_base64`. The first attempt still took four times the size of a line with long content and a short unknown field, since that was parsed twice.

**Test.** `TestALongLineTakesNoMoreMemoryThanItWasAdmittedWith`.

**Cost.** One more pass over a long line. A line with over 1 MiB of white space gets 400.
