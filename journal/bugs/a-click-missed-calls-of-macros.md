# A click missed calls of the repository's own macros

**Found by** a model that wrote inputs against [the fix for macros' variables](a-click-passed-over-a-macros-variable.md).

**How it showed.** In nine forms, a click surely led to a namesake of the variable that a macro declares. All nine were wrong before that fix too. Eight are fixed.

| Form | Cause | Fix |
|---|---|---|
| `f(int UNUSED(item))`, `f(ARGS)` | No call among parameters was seen | Such a macro is a doubt if its expansion has the name |
| `static void HANDLER(f) {` | A call after a type was no statement | A macro before a brace is one |
| `EACH(j) EACH(item) {` | Nor was a call after a call | It is one |
| `EACH(item) *p += item;`, `EACH(item) (void)g(item);` | A body had to begin with a brace or a word | Only an unknown macro needs that |
| A macro that ends in `for (…) {` | Its loop ended with the next statement | It lasts to the end of the caller's block |
| A macro in an included `.def` or `.c` | Only headers of C's family were searched | None; see below |
| Rust's own `ready!` in another file | The usual libraries' names were never looked up | Only the prelude's aren't |

Each repository had 2,000 clicks on any name, with the files in memory. No oracle judged them. Each cell has before and after. They were measured with the attempt below still in.

| Repository | Sure | Searches |
|---|---|---|
| LibYAML | 1,252 → 1,252 | 2,751 → 2,755 |
| Wren | 1,365 → 1,365 | 2,189 → 2,189 |
| LevelDB | 1,298 → 1,298 | 3,461 → 3,503 |
| libuv | 1,176 → 1,176 | 2,738 → 2,741 |
| STC | 948 → 946 | 2,761 → 2,810 |
| tmux | 1,522 → 1,522 | 1,503 → 1,514 |
| syn | 764 → 764 | 3,117 → 3,117 |
| futures | 870 → 870 | 3,460 → 3,468 |

**An attempt that was undone.** To find a macro in an included `.def` or `.c`, we searched files of all languages, and kept those that the file includes. That fixed the form, but a second reader found two faults in it.
One oversized file of any kind in the repository, such as `dump.sql`, made a plain click partial and not sure. And the includes were walked again for each match, uncharged: 19 matches and one header of 70,000 includes took 1.1 s.
A second search, only of the paths that a file includes, might avoid both. We didn't build it.

**What stays.** `TestAnyNameThatAMacroDeclaresHidesItsNamesake` has that form, and three more that we wrote beside these and didn't try to fix.
Those would take a search for very ordinary code: a header's macro in small letters as a function's head, `FOREVER g(item);` on one line, and another file's `dbg!`.
Calls are still told by their looks, so there may be more.

**Test.** `TestClicks/macros.txt`, in the repositories `o/forms` and `o/own`.

**Cost.** The searches above. A click on a variable that Rust's `info!` or the like was given now needs a search, and so isn't sure while a shard is missing.

**What the fix broke.** A model that tested it found five right clicks that are no longer sure, though the right definition still comes first. About 2,000 clicks on real C and C++ lost none.
Any `name(...)` before a body is taken for parameters, a chain of 300 `else if` uses up the steps, and a repository's own `info!` puts `log::info!` in doubt.
We tried no mend, and kept the fix, since a sure and wrong click is worse. `TestAMacroThatOnlyMentionsAVariableLeavesItsClickSure` is marked as expected to fail.
