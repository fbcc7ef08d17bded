# Advice on mistaken queries

## The problem

Pasted code must be searched for as it stands, so anything that isn't Spur's syntax is a literal. `alpine filename:Dockerfile`,
`a|b`, `“retry limit”` and `repo:apache/flnk` therefore all found nothing, in an answer marked complete. Someone who is checking
for a vulnerable library reads that as "not affected".

## Options

These were weighed by reasoning. Only the third was built.

| Option | Against it |
|---|---|
| Accept other tools' syntax | `file:x`, `a\|b` and `-Wall` are also code. Each would stop being searchable as typed, and `file:` is a regex in one tool and a name in another |
| Run the mended query when the first finds nothing | The answer would no longer be to the query, and an empty search would cost twice |
| **Answer as asked, and add a hint and a mended query** | One more step for the user |

A rule looks at a token and returns edits of the typed text, so the rest of a query keeps its spelling and spaces. The result is
parsed and reviewed again, up to six times, because mistakes nest: `f:\.go$` becomes `path:\.go$` and then `path:/\.go$/`. A
suggestion is the last text that parsed. Refusals enter the same loop with an edit of their own.

## When to speak

A hint on every `rm -rf` would teach people to ignore hints. So a finding is one of three:

- **Sure**, such as a repository that isn't there. It is given with results too.
- **Likely**, such as `file:x`. Results would prove that the text exists as typed, so it is given only without them, or where the
  term is under `NOT` or `OR` and they prove nothing.
- **A guess**, such as `-word`. It is given only when nothing else explains an empty answer, and never about text that an earlier
  round wrote. Otherwise `git push –force` would become `git push -force` and then `git push NOT force`.

Advice is a function of the query, of whether anything was found, and of which names the caller can read. To choose among the
readings of a wrong name (`acme/api/src` may be a repository, a folder of one, or neither), the gateway asks the catalog what a
search for each would be told. It can't suggest `flink` for `flnk`: that needs a list of an owner's repositories, for each mistake.

## What was measured

`internal/search/query/testdata/advice.txt` has 351 model-written queries with their advice; 61 of them are right as they stand
and get none. They are not a sample of real traffic. Advice on a right query takes 4 to 7 µs. The slowest of about 70 long,
repetitive queries took 27 ms, nearly all of it in parsing wide character classes again each round. Both are from a shared 32-vCPU VM.

The first rules were wrong in ways that only reading the transcript showed. `foo.*bar` was taken for a word with a wildcard,
`lang:pyton` became `lang:pycon`, and `example.com:443` a file with a line number. `lang:go or lang:c` became
`(lang:go OR lang:c) or`, since the rule about contradictions ran before the one about `or`; such rules now wait for the next
round. A second list of about 120 queries found more, among them `lang:(go OR c)`, so there will be others.

## Composed and decomposed text

Normalising text while indexing would have changed stored segments, and the offsets of ranges. So a literal becomes a regex that
offers each character's forms, which the planner and the matcher already handle. Offering the two forms of the whole literal
would need fewer lookups, but would miss a path whose folder was named on Linux and whose file on a Mac. That was reasoned, not
built. The cost, in substrings that `spur explain` lists:

| Literal | Before | Now |
|---|---|---|
| `Prüfung` | 2 | 3 |
| `"tiếng Việt"` | 4 | 12 |
| `데이터베이스` | 1 | 20 |
| `настройки` | 32 | 36 |

The first version took every canonical equivalent, so the Kelvin sign found `K` under `case:yes`. The random histories in
`test/api` caught it. A character that merely maps to one other is now matched only as typed.
