# `uses:` took text for code, and code for text

**Found by** models that read the manual's caveats, and that tried inputs from users of other tools.

**How it showed.** `uses:Submit` found JSX's prose, and a backquote there hid the rest of the file. `uses:LIMIT` missed `println!("{LIMIT}")`. `symbol:#tick` found nothing.

**Cause.** The lexer had no rule for these forms. It guessed at JSX from the bytes around each quote.

**Fix.** A model went through each language's strings, comments and names.

| Language | Now read rightly |
|---|---|
| JavaScript, TypeScript | JSX, as modes of the lexer. An outermost element is read to its end first, since a cast begins alike. A regex after `if (…)` or a block, and `a.default / 2` |
| C, C++ | `#elif 0`, `#include MACRO`, `"a"sv` |
| C# | Raw strings with any number of `$`, formats, `"a"u8` |
| Swift | `\#(…)`, and both forms of regex |
| Rust | Captures, widths and precisions, in the format string alone |
| Kotlin, Scala | `$$"…"`, and the escapes `$$` and `$"` |
| PHP | `"${a}"`, `"$a?->b"`, `$$a` |
| Ruby | `"#@@a"`, `<<eos`, a heredoc in backquotes, the rest of `=end`'s line |
| Shell | Quotes, patterns and subscripts in `${…}`, `"$$a"`, `<<!`, shifts, `case` in `"$(…)"` |
| Vue, Svelte | Directives that call a name or stand for one, `:[key]`, `v-pre`, single braces in Vue, and scripts in comments |

A query's name may begin with `#`, `~`, `@`, `@@` or `r#`, and then needs that sign.

**What the first fix broke.** A model that tested it found a cast that passed for JSX, `v-pre` on an element with no end, and a Svelte file that passed for Vue. Each has a row in the test.

**Not done.** Rust's `{:0width$}` is found only in a file that also has `width` as a whole word, as its declaration is. Scala's XML literals and Java's `\u` escapes outside strings are still read as plain code. A project's own formatting macro in Rust captures nothing, unless it is called as a usual one is.

**Tests.** `TestUsesInOddCode`, and `TestUses` in `internal/search/symbols` and `test/api`.

**Cost.** JSX is lexed twice, and `uses:` makes a token of every name in it.
