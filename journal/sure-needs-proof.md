# What makes a definition sure

Only Go is sure now: [the rules below didn't hold elsewhere](sure-only-in-go.md).

## The problem

A click was sure whenever it had found one candidate. By real compilers, about one such answer in 50 was disputed outside Go and Python.

## Options

| Option | Outcome |
|---|---|
| Be sure only in Go and Python | Not built. Most clicks elsewhere are on locals, and would open a list for nothing |
| Mend each reported rule | Not enough alone. The first run beside javac and clang showed as many kinds again, such as inherited overloads and macros behind an `#if` |
| **Ask each step for proof, and offer the other candidates without it** | Chosen |

| A step | Its proof |
|---|---|
| Any name | The declaration is of a kind that can stand there, and takes that many arguments |
| A bare name | No token between the two may bind it, and no base of a class around it has the name |
| Another file's name | That file declares the package, namespace or module that this one sees. In JavaScript it exports the name. In C it is included by every build, or a prototype is |
| A member | The qualifier has one declared type, or one operand as its value. A union, an `Option` or a tested type is a doubt |
| A search | Its page wasn't cut |

JavaScript got a reader of its own, since its scopes shared too little with the others'.

## How it compares with compilers

Each repository had an even sample of up to 3,000 of the uses that its oracle knows. Outside Go and Python, those include libraries' names, for which any sure answer is wrong.
The clicks ran on package `follow` with the files in memory, at fed33ff0 and at 63e97c65. `test/follow` runs the same oracles on real processes.
No rule had come from these seven. "First" is of the names that the repository defines.

| Oracle | Repository | Clicks | Sure | Sure, and disputed | Right one first |
|---|---|---|---|---|---|
| `go/types` | go-git | 3,000 | 2,995 → 2,995 | 0 → 0 | 100.0% → 100.0% |
| Python's `ast` | pytest | 3,000 | 2,957 → 2,956 | 0 → 0 | 100.0% → 100.0% |
| TypeScript's checker | MobX | 1,096 | 833 → 908 | 44 → 6 | 84.1% → 93.3% |
| javac | JUnit 4 | 3,000 | 1,977 → 2,009 | 7 → 0 | 92.1% → 95.2% |
| Roslyn | FluentValidation | 3,000 | 1,676 → 1,837 | 44 → 0 | 79.1% → 93.1% |
| clang | jq | 3,000 | 2,661 → 2,385 | 17 → 16 | 97.6% → 97.6% |
| clang | yaml-cpp | 3,000 | 1,827 → 1,939 | 73 → 7 | 83.1% → 93.2% |
| | All | 19,096 | 14,926 → 15,029 | 185 → 29 | |

A model read one example of each disputed name. **Three were Spur's mistakes,** and were mended afterwards: a statement after a `#define` taken for a declaration,
a comma after a `var` with no semicolon, and a macro after a variable's name. In the others, Spur gave the function's body where clang names a macro that the including file
renames it by, a template where clang names the line that instantiates it, and the required file where TypeScript names the `require`.

An earlier held-out round had 76 disputes among 18,962 sure answers, down from 224 among 18,543. It had Vue, Fastify, Commons Collections, Lua, Ninja and Markdig, which were then tuned on, and go-git and pytest.
So each new set has shown a few new kinds, and a model that wrote inputs to break the rules found 31 more, which are mended too. **A reader of tokens can't rule out further ones.**

## Six more languages

These had only written inputs at first. Their oracles found [many wrong answers](bugs/wrong-clicks-where-no-compiler-had-judged.md) in ten repositories, and four more kinds in a further six.
A third set was then judged with no rule taken from it, at 2,000 clicks each. Each cell has fed33ff0, the rules above, and those after the two sets.

| Repository | Sure | Sure, and disputed | Right one first |
|---|---|---|---|
| kotlinx.collections.immutable | 1,178 → 1,232 → 1,190 | 22 → 5 → 1 | 86.8% → 97.5% → 97.6% |
| scopt (Scala) | 817 → 1,027 → 1,008 | 46 → 35 → 9 | 82.5% → 97.2% → 99.0% |
| chrono (Rust) | 1,275 → 1,207 → 1,104 | 27 → 5 → 5 | 92.7% → 95.2% → 95.2% |
| Asciidoctor (Ruby) | 1,372 → 1,260 → 1,248 | 50 → 10 → 0 | 74.0% → 95.4% → 96.6% |
| CommonMark (PHP) | 1,594 → 1,607 → 1,605 | 11 → 5 → 1 | 97.8% → 98.9% → 99.1% |
| Pi-hole (shell) | 1,080 → 992 → 1,050 | 7 → 22 → 21 | 83.6% → 81.9% → 85.2% |
| All | 7,316 → 7,325 → 7,205 | 163 → 82 → 37 | |

A model read one example of each disputed name. **Three were Spur's mistakes,** and are mended: a cast that begins a line of Kotlin, a property of PHP's `new class`, and the command in `"$(ip a)"` beside a local `ip`.
In the others, Scala's index lacks a constructor's named parameters, the shell's oracle doesn't read a sourced file with no extension, and rust-analyzer names a trait's type where Spur names the impl's, or doesn't resolve a local.
Swift's compiler is in neither Debian 12 nor conda-forge, so it has only written inputs.

| Option | Outcome |
|---|---|
| End Ruby's blocks by indentation, as before | It can't end `do … end` on one line. Keywords are paired now |
| Doubt every call in Kotlin that has a namesake anywhere | It failed an existing test of a plain call. Only extensions, and functions that a bare call might reach, count |
| Judge Rust's `Cart { size }` | Most of the first 104 disputes. It is a field and a variable at once, so the oracle leaves it out |

## Doubt by default

Each tester still found binders that no list had. So `operands.go` lists the places of an expression instead, and a value's name anywhere else, in braces that hold the use, ends the proof.

| Option | Outcome |
|---|---|
| Add the two reported forms to the lists | Not enough: 26 more of 36 written inputs failed |
| Doubt every use with a closure between it and its variable | Not built. That is much of Kotlin, Ruby and JavaScript |
| **Doubt each namesake that isn't plainly a use** | Chosen. Its first form doubted 3% to 24% of all uses, by language. After tuning on ten repositories it doubts 1% to 2% |

The known declarations served to test it: it should take none of them for a use. It took 12 of 44,000 outside TypeScript, and 65 of 5,600 there, before the last rules were added.
Ten new repositories were then judged, at 2,000 clicks each, with the files in memory. Each cell has the rules before and after.

| Repository | Sure | Sure, and disputed | Right one first |
|---|---|---|---|
| Click (Python) | 1,940 → 1,940 | 0 → 0 | 100.0% |
| Immer (TypeScript) | 1,494 → 1,464 | 0 → 0 | 89.7% |
| JavaPoet | 1,224 → 1,224 | 0 → 0 | 93.4% |
| Moshi (Kotlin) | 1,245 → 1,242 | 0 → 0 | 95.3% |
| scala-swing | 548 → 535 | 1 → 1 | 96.0% |
| Dapper (C#) | 1,133 → 1,125 | 0 → 0 | 91.7% |
| zlib | 1,432 → 1,411 | 26 → 26 | 87.1% |
| serde_json | 1,134 → 1,131 | 1 → 1 | 94.6% |
| Rake | 1,390 → 1,329 | 11 → 11 | 97.8% |
| Symfony Console | 1,618 → 1,618 | 24 → 24 | 98.6% |
| All | 13,158 → 13,019 | 63 → 63 | The same in each |

So real code seldom hides a name in an unknown way, and the new default changed no dispute there. A model read one example of each disputed name, and of the first twelve in zlib.
**Rake's 11 and scala-swing's one were Spur's mistakes,** of three kinds, and were mended afterwards. In the others Spur looked right, and the oracle had no definition in the repository.
The default doesn't guard against a known declaration whose scope is misjudged, a type's unknown binder, or a macro, which has [its own rules](bugs/a-click-passed-over-a-macros-variable.md). Python and shell don't have it.

## What went wrong on the way

- Java's oracle took a name in an annotation for its declaration, and counted characters for bytes. TypeScript's judged imports that it couldn't resolve. C's told a struct from its `typedef` of the same name. All were mended before both held-out rounds.
- A rule that let parameters inside a macro's call reach the body also let those of a function pointer hide their namesakes.

## What it cost

A click reads or searches about as often in Go, Python and JavaScript. Elsewhere it does so 1.3 to 1.6 times as often: 2.9 times in place of 1.8 in JUnit. It wasn't timed.
In jq, a tenth of the sure answers are no longer sure.
