# Finding definitions

**Problem.** Ranking needs each file's definitions, in 15 languages, with nothing to install, at a fifth of indexing's time at
most. That is 225 MB/s a core. Replicas index for themselves, so the answer must depend on the text alone.

| Option | |
|---|---|
| Run Ctags, as Zoekt does | Not built. It has to be installed, and replicas with two versions would disagree: 5.9 calls every JavaScript object literal a class, and 6.2 doesn't |
| Tree-sitter | Not built. Its Go bindings need cgo |
| A regex for each kind of line, on Spur's DFA | Not built. A line alone doesn't show whether it is in a comment or a string, or whether a `{` or a `;` ends a list of parameters three lines down |
| **One lexer, and rules for each family** | 587 MB/s on 508 MB of source. [Its accuracy](../docs/performance/ranking.md) |

In C, Go, Java and C#, the bodies of functions are skipped by a loop that sees only braces, quotes and comments. Those run at 700 to
1,200 MB/s. JavaScript has every token read, since its functions lie within other functions, and runs at 270.

**Local types in C and C++.** Skipping bodies whole found 96.9% of Ctags's definitions in C++, at 1,050 MB/s. Tests define many
classes inside functions. Looking at the first word of each line in a body found 99.9%, at 800 MB/s. We kept that.

**JavaScript's callbacks,** such as `onError: (e) => {...}` in a call's arguments. Ctags calls them methods in JavaScript, and
ignores them in TypeScript. Found and agreed, on the repositories used for tuning and on the large held-out set:

| A nested property with an arrow function is | JavaScript, tuning | JavaScript, held out | TypeScript agreed, held out |
|---|---|---|---|
| nothing (a7c2f76) | 95.6%, 91.1% | 92.9%, 70.1% | 91.1% |
| a variable (the parent of 18aedd3) | 98.7%, 89.7% | 97.9%, 64.7% | 86.9% |
| **a variable, if it has a block** (18aedd3) | 98.3%, 91.1% | 97.8%, 70.0% | 89.5% |

The second and third rows also read `b` in `const a = 1, b = () => 2`. Because this choice looked at the held-out set, we brought a
second one. That showed two more faults in JavaScript, whose repair raised what is found there from 95.7% to 97.3%.

**Kinds matter to rank.** We simulated a search that puts Spur's definitions first, in random order, for the 4,852 common names of the
tuning set. Its MRR was 0.948 with one class, 0.953 with variables last, and 0.963 with constants behind functions and types too.

**A wrong guess:** that Ctags could judge alone. Its first verdicts were 62% agreed in TypeScript and 62% found in RuboCop's Ruby,
and nearly every disagreement that we sampled was its own mistake. Meanwhile a real fault of ours hid among them: in
`cache: Map<string, Set<T>>`, `Set` was taken for a method. One run of Tree-sitter's parsers, as a second judge, showed it at once.
The judge now drops [a few regular mistakes](#tags-that-the-judge-drops) of Ctags, by rules that never look at Spur's answer.

**A second reading of the disagreements** found four faults of ours. Each row includes those above it.

| Repair | Large set |
|---|---|
| A function without a body gives way to the next of its name, since it is an overload's signature | TypeScript agreed: 87.8% to 88.8% |
| Abstract methods are prototypes | 89.2%, and found falls from 99.5% to 99.4% |
| An object's method may have its name in quotes | JavaScript found: 94.7% to 95.02%. Agreed falls by 0.4 on the small set |
| A shell's here-document may end with `EOF)`, and the rest of such a file was lost | 9 more definitions |

We expected overloads to close TypeScript's gap, as they were a fifth of the first sample. They were under a tenth. The misses that are left could be closed only by
copying Ctags's mistakes, or by having the judge drop tags inside strings, which would take Spur's own lexer. We did neither.

The finder was also suspected for the 24 to 32% that indexing had slowed. It reads 184 MB of the small set's source, which is all but etcd, in 0.3 s, of 15 to 20 s.

## Two versions of the judge

A later set seemed to show that only 54% of JavaScript's definitions and 90% of shell's were found. We set out to mend the finder, and found that the run had used Debian's Ctags 5.9.
On ten repositories:

| Found | Ctags 5.9 | 6.2 | What 5.9 adds |
|---|---|---|---|
| JavaScript | 55.6% | 98.3% | Every object literal is a class |
| Shell | 91.5% | 100.0% | `list=()` is a function |

The judge now allows for both, which brings 5.9 to 74.9% and 100%. It is still no judge of JavaScript.

Ctags 6.2 agreed with only 73% of Spur's TypeScript there, and 76% on the fresh set. So every definition that only Spur had was looked up, by name and line, in the tree that TypeScript 5's
`createSourceFile` gives. It counted if a declaration has that name, or a function or class is assigned to it.

| Only Spur has | Ten repositories: confirmed | The fresh set |
|---|---|---|
| TypeScript | 5,432 of 5,432 | 2,904 of 2,907 |
| JavaScript | 1,746 of 1,746 | 866 of 866 |

The three are type parameters. The same check confirms only 68 of the 355 that only Ctags has in the fresh set's JavaScript, so it does tell them apart. Agreement with Ctags could be raised only by dropping real definitions.

The misses did hold three faults of ours: methods after a decorator without parentheses (`@action save() {`), names in quotes such as `"Program:exit"`, and JSX text with a fence of
backquotes, or with both `/*` and a backquote.

## Left out on purpose

C#'s properties, because `public Logger Logger { get; }` would rank with the class. Namespaces and packages, which every file repeats.
The methods of a Go interface, pure virtual functions and Rust's `extern` blocks were left out as prototypes, [which was wrong](bugs/symbol-missed-whole-kinds-of-definitions.md).

## Why Spur and Ctags disagree

These are of [the fresh and the large set](../docs/performance/ranking.md#definitions). The causes below are model-labelled, from random samples of 5 to 40 disagreements each. `--examples` prints them.

| Disagreement | Cause |
|---|---|
| TypeScript, not agreed | Ctags overlooks them. [TypeScript's own parser confirms](definitions.md#two-versions-of-the-judge) 2,904 of the fresh set's 2,907 |
| JavaScript and Kotlin, not agreed | Real definitions that Ctags overlooks: in bundled or minified files, after it has lost its place, and Kotlin's names in backquotes |
| JavaScript, not found | Uses and imports that Ctags takes for definitions. Spur leaves out callbacks of one expression, and misses names with escapes |
| Shell, not found | Shell, awk, C and prose inside quotes and here-documents. Spur does miss a function that is defined inside `"$(…)"` |
| Ruby, not found | Ctags reads code inside strings, and ruby/ruby's `bootstraptest` has 60,000 such methods. Without that folder 94.0% are found. Ctags also takes `NAME => value` and `NAME == value` for constants |
| C++'s globals, not found | Ctags takes the local variables of `TEST_CASE("…") {` for globals |

## Tags that the judge drops

The comparison drops a few tags that Ctags regularly gets wrong. The rules look only at the tag and its line, never at Spur's answer.
But they were written after reading the tags that Spur lacked, so they raise "found". The last row came from the fresh set's misses, and the large set was measured without it.

| Language | Dropped |
|---|---|
| C, C++ | A macro's call before a block, such as `TEST(a, b) {`, and an array of an enumeration |
| C# | `using Name = Imported.Name;` |
| Ruby | `local = Class.new` |
| Kotlin | The variable of a loop or a lambda, and a companion object without a name |
| Shell | `list=()`, which only Ctags 5.9 tags |
| JavaScript, TypeScript | Imports, names that are destructured, and `module.exports` |
| JavaScript | The second tag of `a.f = function f`. A class needn't be found if its line has neither `class` nor `function`, or has `Name.prototype`; if Spur has it, Ctags still agrees |

## Each language

These are the figures that [the manual](../docs/performance/ranking.md#definitions) sums up. Misses are bold.

| | Fresh set: found | Agreed | Large set: found | Agreed |
|---|---|---|---|---|
| C | 99.9% | 99.7% | 99.9% | 98.5% |
| C++ | 99.4% | 98.6% | 99.0% | 97.5% |
| C# | 99.4% | 95.8% | 99.5% | 95.7% |
| Go | 100.0% | 100.0% | 100.0% | 100.0% |
| Java | 99.9% | 97.9% | 99.5% | 99.9% |
| Kotlin | too few | | 99.8% | **89.1%** |
| JavaScript | 96.1% | 92.2% | 95.0% | **76.4%** |
| TypeScript | 99.8% | **76.1%** | 99.4% | **89.2%** |
| Python | 99.9% | 100.0% | 99.9% | 100.0% |
| Ruby | 98.9% | 97.8% | **62.0%** | 98.9% |
| PHP | 100.0% | 98.8% | 99.9% | 98.9% |
| Rust | 99.7% | 99.1% | 96.4% | 98.5% |
| Shell | 96.3% | 98.2% | **86.0%** | 95.5% |
