# Stored definitions of C++ and shell were wrong or missing

**Found by** a model that tried inputs from users of other tools.

**How it showed.** `symbol:last` found nothing after `g(0xdead'beef);`. A function on the line after `// old \` was a definition. `symbol:ROOT` missed a shell's `export ROOT=/srv`.

**Cause.** A quote separated digits only after a decimal one. A comment ended at its first line end. Only read-only variables of a shell counted.

**Fix.** A quote separates digits if its word begins with one. A backslash joins lines in comments, strings and directives, also before CR LF. Assignments outside functions are definitions, unless a command follows them.
Segments have version 5, so each replica indexes its stored text again. The new files stay out of the store until the upgrade is finished, so a machine can go back.

**Rejected.** Keeping both releases' rules, and switching at `spur upgrade finish`, would keep twins alike throughout. It takes two lexers, and two sets of definitions in each segment.

**What the first fix broke.** A model that tested it found two faults. A shell's globals ranked as definitions at once, so a cursor of the earlier release passed over 15 of 40 files. They now count only for searches that begin after `spur upgrade finish`.
And a value such as `${line%% #*}` had no end, which hid every later function. No sign within those braces opens anything now.

**Tests.** `TestAShellsGlobalsRankAsTheyDidUntilTheUpgradeIsFinished`, `TestADigitSeparatorHidesNoDefinition`, `testdata/shell.txt`, and `TestVersion4sDefinitionsAreCorrectedWithNoPush` on a folder of the earlier format.

**Cost.** Each replica indexes its text again. Twins could then [rank a corrected file differently](a-cursor-passed-over-a-corrected-file.md).
