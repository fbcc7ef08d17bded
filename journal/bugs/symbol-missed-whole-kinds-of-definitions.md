# `symbol:` missed whole kinds of definitions

**Found by** a model that tried inputs from users of other tools.

**How it showed.** `symbol:` found nothing, and gave no hint, for a method of a Go interface, TypeScript's `abstract run(): void`, `exports.MAX = 5`, `const save = useCallback(() => {}, [])`, Python's `type row = …`, or a class after a no-break space.

**Cause and fix.** Each input stood for a kind, which we looked for in all the languages.

| Kind | Cause | Now also found |
|---|---|---|
| A method with no body | It was taken for a prototype, though it has no body elsewhere | Go's interfaces, TypeScript's abstract methods and function-typed members, the parts of its unions and intersections, C++'s pure virtual functions, Objective-C's protocols, Rust's `extern` blocks |
| A function that is made by a call | Only a literal function counted as a value | JavaScript's wrappers, CommonJS's values, arrow functions of one expression in an object that is kept; Python's `property(…)` and `staticmethod(…)`; Ruby's `define_singleton_method` |
| A name in an unusual case | A capital told a soft keyword from a variable | Python's `type`, Rust's `union`, Scala's `enum`, `case` and `given`, Swift's `class`, `protocol` and `actor`, Java's local `record`; capitals outside ASCII |
| An unusual blank | Every byte outside ASCII was a letter | Unicode's spaces, byte order marks and marks of direction, except in PHP, Ruby and shell, where they are letters; form feeds |

Tokens can't prove that a call returns a function. A plain function's call with a function first, or after one literal, is taken for a wrapper, and a method's isn't; short lists name the well-known exceptions either way. Such a guess is a variable, which ranks after functions and types.

**On real code.** We compared 16 repositories with Ctags 5.9, before and after. Its misses showed one more kind, what a JavaScript prototype holds, which took JavaScript's "found" from 89.6% to 93.3%. Go's 463 methods of interfaces are all found now.
"Agreed" fell by 3 points in C++ and JavaScript and 1 in TypeScript, since Ctags takes the new ones for prototypes or fields. C#'s functions among top-level statements are still missed.

| `spur-lab ranking names`, judged as before | MRR before and after | First | Not on the page |
|---|---|---|---|
| 907 common names | 0.940, 0.942 (± 0.013) | 827, 825 | 20, 17 |
| 1,500 of any names | 0.994, 0.994 | 1,484, 1,484 | 1, 1 |

**Tests.** The examples in `internal/search/symbols/testdata`, and `TestVersion5sFilesGainDefinitionsWithNoPush` on a folder of the earlier format.

**Cost.** Each replica indexes its text again, [while it serves](../editions.md).
