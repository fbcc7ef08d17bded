# More odd literals hid uses, or made false ones

**Who found it.** Models that tested `uses:`, and then one that wrote 162 inputs from the languages' specifications, of which about 40 failed.

| Language | How it showed | Fix |
|---|---|---|
| Scala | The text of XML was code | It is read as JSX is |
| Rust | `{:0width$}` was missed, since the index was asked for the whole word `width` | The pattern allows a 0 before a name |
| Shell | An indented `EOF` ended a heredoc. `<<E'O'F`, `<<%%`, `\|# comment` and `${a:i}` were misread | The shell's own rules for a word |
| Ruby | `1 <<A` opened a heredoc and `puts <<a` didn't. `?\'` and `%(#{")"})` opened a string | A terminator's line settles a doubt |
| C | `#if (0)` was code, `#if 0 == A` wasn't, and a header's name was a use | |
| Others | Swift's `try /a/`, PHP's `__halt_compiler`, JSX after `if (a)`, Kotlin's `a$b`, Vue's nested `v-pre` and `<i18n>`, `<script />` | |

Real tokenizers then judged real files, before and after:

| Judge | Files | Names | Missed | False |
|---|---|---|---|---|
| Kotlin's lexer | 395 | 119,526 | 0 | 0 |
| PHP's tokenizer | 1,072 | 284,237 | 0 | 0 |
| Ruby's Ripper | 1,784 | 750,356 | 144 → 8, all on one line, which is now a test | 4 → 0 |
| Scala's parser, for bare names; closing tags count as false | 123 | 16,114 | 0 | 221 → 0 |
| shfmt, for variables | 574 | 15,814 | 0 | 1, the `@` of `\$@` |

**Not read.** Pug in Vue, and Java's `\u` escapes outside strings. Scala 3's splice `$a` goes by its spelling.

**Tests.** `TestUsesFollowTheSpecifications`, `TestTheTextOfScalasXMLIsNoUse`, `TestAWidthAfterRustsZeroFlagIsAUse`.

**Cost.** For a name of one or two letters, `uses:` reads one more list. Stored definitions are corrected by [the indexing that the upgrade does anyway](stored-definitions-were-wrong.md).
