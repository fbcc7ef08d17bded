# Telling syntax from pasted code

**Problem.** People paste `f(a, b)` and `printf("x ");` and expect literals, while `(a OR b)` and `"a b"` must work too. The
contract gives examples, not a rule.

**Rule chosen.** A parenthesis, quote or slash is syntax only if it opens a term *and* closes at the end of one. The lexer
carries open code parentheses and strings from word to word, so in `(f(a, b) OR g)` the `b)` closes `f(`, not the group.
An operator or a qualifier resets that, so `(open( OR close)` works.

**Options weighed, not built.** Closing a group at the first unbalanced `)` of a word splits `(f(a, b) OR g)` wrongly, with no
error. Reading everything that fails to parse as literals never refuses, but then a forgotten `)` silently changes the
search. We refuse an unclosed `(` or `"`, with its column.

**Where the contract is silent.** `path:/cmd/main`, with no wildcard, is a prefix: as a substring it could never match at the
root, which is what its writer means. An unknown language is refused, since an empty answer would look like a real one.

**What went wrong.**

- We took a limit of 8,192 bytes to bound the cost of parsing. It didn't. Looking ahead from every `(` or `[` was quadratic:
  57 ms for 8,100 opening parentheses, and 40 ms for repeats of `/[ `. The lexer now applies the limits on depth and terms
  as it goes.
- Go's regex parser visits every character of a class to fold its case: 76 ms for 32 ranges that span Unicode, before any size
  can be checked, and every shard process would pay it. So wide classes are counted in the source first, and limited to 16.
- The web page wraps a query in parentheses to add a filter, and `( a OR f( )` then never closed. A lone `)` now closes the
  group if no later one could.
