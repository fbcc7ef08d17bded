# Following a name to its definition

A click on a name should give its definition first 92% of the time, in every language that has `symbol:`, with nothing to install and no change to a stored format.

## The problem

The index knows functions, types, constants and globals. By `go/types`, over half of the uses in Prometheus and Caddy
are of locals and parameters, and three in ten are of members, many of them fields and interfaces' methods, which `symbol:` doesn't have. So no order of `symbol:`'s results could reach the goal.

## Options

| Option | Outcome |
|---|---|
| Rank one `symbol:` search by paths | Not built alone, for the reason above. It is the fallback, in `guess.go` |
| Store scopes or references in the index | Not built. It changes a format, and every push would pay for it |
| A parser for each language | Not built. Go has one for Go alone, and tree-sitter needs cgo |
| **Read tokens at the click, and follow scopes, imports and declared types** | Chosen |

A type and its instances are one value, and a function is what it returns. So one small evaluator serves `Cart().total`, `Cart.total` and `newCart().total` in all languages.
Go and Python have their own rules for scopes. The others share one set, with a row each in `language.go`.

Each part of a click is an ordinary search or file view, by the same caller at the same snapshot. That gave it a search's access, admission and gaps with no second copy of them.

## What is sampled

`test/follow` draws evenly, by a fixed seed, from all the uses for which an oracle has a definition in the same repository. Tests and generated files are included.

- **Go.** `go/types` checks each package as it is built on Linux, with the standard library and no other dependency. Left out are definitions themselves, the names of imported packages,
  builtins, libraries' names, names whose type passes through a dependency, `testdata`, and other platforms' files. What remains is 51 to 53% of all identifiers.
- **Python.** `oracle.py` resolves reads of bare names by the language's scopes and imports. It resolves an attribute only of a module, a class, `self`, `cls`, `super()`, an annotated variable,
  or a variable that is only given new instances. What remains is 61 to 64% of all reads. The rest are builtins, libraries' names, and attributes of values of unknown type.
  Spur guesses at the last, and **nothing measured those guesses**. Keyword arguments are left out too. Any line that binds an attribute in the right class counts.
  The oracle and the resolver were written together, so they may share a wrong idea.
- **Times** are of a second sample, of any word of code but a keyword. It has libraries' names, which search all repositories. Of it, 85 to 86% were sure in Go, and 70 to 79% in Python.

Caddy, Prometheus, Flask and SQLAlchemy were used in tuning. [The figures](../docs/performance/ranking.md#following-a-name) are of six others, and no rule came from their misses.

## What each change gained

| Change | Where | Before | After |
|---|---|---|---|
| A closing bracket begins no Python statement. The standard library's style had hidden this | Flask | over 100 misses of 2,500 | 3 |
| Files that need build tags go last, and a result called `_` is no import | Prometheus, first | 98.2% | 100.0% |
| Imports are followed through the tree, and a package is searched on its own shards | SQLAlchemy, first | 98.6% | 98.7% |
| A file that is all imports is read again with more memory | SQLAlchemy, members first | 89.7% | 99.7% |

The third row was a wrong guess: SQLAlchemy's misses looked like chains of imports that used up a click's 12 searches. The cause was the bound on a file's declarations, which cut its `__init__.py` short.
The tree stayed for its own gain. A large repository is on every shard, so each `repo:` search had asked them all. Now a local asks one shard, a Python or relative JavaScript import one
for each file, and a Go package those of its files. Other languages still search their repository. Other repositories are searched only after this one has failed to answer.

## Memory

A click learns what it needs as it goes. If it asked one pool for more each time, a caller's clicks could fill their share and wait for each other. So there are three rooms, taken
in order and once each, for 4, 16 and 64 MiB. On three cores with a full shard, 64 clicks at once from one caller were all answered, 600 a second.
Another caller then kept 64 outlines and clicks open on files of up to 8 MB. The gateway's peak grew from 346 to 418 MB, and a third of those got 429.
The first caller's searches had a p99 of 29 ms meanwhile, and their clicks 249 ms.

| Go file | Outline | Click |
|---|---|---|
| 77 kB | 4 to 6 ms | 6 to 7 ms |
| 920 kB | 16 to 19 ms | 29 to 44 ms |
| 8 MB | 128 to 161 ms | 89 to 130 ms, guessed |

## What is still wrong

- All nine misses in cli/cli are the oracle's: a test's folder declares the same module again.
- Bases were searched depth first, which isn't Python's order in a diamond. That gave three of Scrapy's four misses. Such answers are [no longer sure](bugs/assumed-definitions-were-sure.md).
- A run at 87866e94 had p99s of 17 to 34 ms. Its Go oracle lacked the standard library, since a test built with `-trimpath` has no `GOROOT`. Its shares were within 0.1 point.
- Java, C, TypeScript, Rust, Ruby, PHP, Swift, C#, Kotlin, Scala and shell were judged by reading 25 to 50 answers each, on one repository each (model-labelled). Nearly all sure answers were right.
  The wrong ones were overloads, arguments' names, and nested namesakes of a library's type, for which rules were then added, so these checks aren't held out. Objective-C, Vue, Svelte and C++ had no check of their own.
- A second reading, of 400 answers in eight languages with C++ (model-labelled), found that closures in braces and most patterns declared nothing. Their names then led surely to a field of the same name.
  `common_patterns.go` reads them now.
- Outside Go, type parameters have no definition. Nor have names that a macro declares. Aliases in `tsconfig.json` aren't read: such an import is matched by its last part.
- Nothing was timed on a wide cluster, where each of a click's searches takes as long as any other does.

## How often a sure answer is wrong

At fed33ff0, with 1,500 clicks each. The oracles err too, so these are disagreements. C wasn't measured.

| Oracle | Repository | Sure | Sure, and disagreeing | First, of names that it defines |
|---|---|---|---|---|
| TypeScript's checker | eslint | 1231 | 25 | 90.4% |
| TypeScript's checker | rxjs | 987 | 11 | 73.4% |
| TypeScript's checker | svelte | 1245 | 16 | 93.2% |
| TypeScript's checker | zod | 1000 | 17 | 86.4% |
| javac | gson | 983 | 10 | 94.4% |
