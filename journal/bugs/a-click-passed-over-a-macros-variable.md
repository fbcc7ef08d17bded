# A click passed over a variable that a macro declares

**Found by** a model that wrote inputs against [the default of doubt](unknown-binders-were-passed-over.md).

**How it showed.** In C's `EACH(item) { g(item); }`, and after Rust's `bind!(item);`, a click on `item` surely led to a namesake further out.

**Cause.** A macro's argument counted as a use, as a function's does.

**Fix.** A click finds the calls whose declarations it would see, and looks their macros up, in its own file and then with one search of the repository.
A call that may declare the name ends the proof, and its line is offered.

- In C the call is expanded, and the name must plainly be in an expression wherever the use could see it. That covers nested macros, pasted names, and names that aren't arguments.
- In Rust a macro can bind only a name that it takes as an identifier, a pattern or tokens, or one of its own items.
- A macro from outside the repository may declare any name that it is given. In C it is told from a function by its capitals, or by a body after the call.

| Option | Outcome |
|---|---|
| Doubt every name that a macro is given | Not built. It doubts each variable after its first `println!`, and misses `dSP;` |
| Look up only calls in capitals, with a body, or that are given the name | Built. In Wren it took 2,177 searches, but it missed a header's `begin();` |
| **Look up every call that is a statement in a deeper block** | Chosen. It took 2,371, and as many answers were sure |

Each repository had 2,000 clicks, with the files in memory. Each cell has before and after. No rule came from the first five.

| Oracle | Repository | Sure | Sure, and disputed | Right one first | Searches |
|---|---|---|---|---|---|
| clang | LibYAML | 1,479 → 1,478 | 0 → 0 | 86.8% | 2,461 → 2,866 |
| clang | Wren | 1,456 → 1,456 | 0 → 0 | 94.0% | 1,910 → 2,371 |
| clang | LevelDB | 1,645 → 1,645 | 0 → 0 | 98.8% | 4,020 → 4,293 |
| rust-analyzer | syn | 910 → 903 | 0 → 0 | 92.3% | 2,944 → 2,966 |
| rust-analyzer | futures | 825 → 825 | 14 → 14 | 83.8% | 3,626 → 3,626 |
| None | STC, a library of macros | 969 → 948 | | | 2,106 → 2,761 |
| None | tmux | 1,522 → 1,522 | | | 1,025 → 1,503 |

The right one was first as often as before. So no judged click met this bug. Clang's oracle leaves out macros' arguments, where most new doubts are; the last two rows are of any name.
tmux first fell to 1,483, since `(var) = …` in `TAILQ_FOREACH` didn't pass for a use.
In 12 of the disputes, rust-analyzer names a trait's type where Spur names the impl's. The other two were [Spur's mistake](a-click-was-sure-of-one-builds-variable.md).

**What it can't know.** A macro from outside the repository may declare a name that it isn't given, or look like a function. The repository's text is then the same as if it didn't. Types that macros declare aren't checked. `TestAnyNameThatAMacroDeclaresHidesItsNamesake` is marked for both.
We tried the same rule on types. It passed that case, but can't tell a type's use from its declaration: LibYAML and LevelDB lost 61 more sure answers, all right, and took a quarter more searches. We left it out.

**Tests.** `TestClicks/macros.txt`, `TestMacrosThatMultiplyAreADoubtAndTakeLittleMemory` and `TestAVariableThatNoMacroCanHideNeedsNoSearch`.

**Cost.** In C, 7% to 47% more searches. Some clicks on locals needed none before, and now aren't sure while a shard is missing.
