# Wrong clicks were sure where no compiler had judged them

**Who found it.** A model, with new oracles for six languages, and with inputs that it wrote from the languages' rules.

**How it showed.** In nvm's shell script, 524 of 3,934 sure answers were wrong, mostly another function's local. In Kotlin, Scala, Rust, Ruby and PHP, up to one in 80 was disputed.

| Cause | Example | Fix |
|---|---|---|
| The `)` of a shell's `case` closed the function's brace | Any later local | It ends a pattern |
| An assignment was seen in its whole function | Ruby's blocks, PHP's closures, `A=1 make` | `assignments.go` follows their scopes |
| Parentheses before any arrow held parameters | `(Int, Cart) -> Unit`, Scala's `a -> b`, a guard in Rust | Each language's own arrow, and no type as a variable |
| A namesake of a kind that can't stand there | Rust's `ast::Item` beside a variable `ast`; Ruby's `name` and `name=`; PHP's `$a->$b` | The position rules it out |
| A name had a meaning that no scope shows | An infix call, Swift's `error`, C#'s `value`, an inherited `toString`, Kotlin's overloads in other scopes | A doubt |
| A function stood for its result, and a default for a type | `make.run`, `row(1).size`, a decorated function, `vararg` | A doubt |

**What the first fix broke.** A model that tested it found that the guard of Scala's `for (x <- all if x > 1)` no longer saw its `x`, and that a shell's `declare -p a` passed for a declaration. Both are mended.

**Test.** `testdata/specifications.txt` and `testdata/binders.txt` in `internal/search/follow`.

**Cost.** A call in Kotlin, or a constant in Ruby, may take one more search. [The figures](../sure-needs-proof.md).
