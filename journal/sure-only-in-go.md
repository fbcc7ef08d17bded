# `sure` is said only in Go

**The problem.** `sure` claimed a proof that a reader of tokens can't have. [Each round of rules](sure-needs-proof.md) met new wrong sure answers in the next set of repositories, and reading macros took 424 lines and left two known bugs.

| Option | Outcome |
|---|---|
| Go on adding doubts | Each set of repositories had shown new kinds |
| Never be sure in C, C++ and Rust | Not enough: TypeScript, Scala, Ruby and shell were disputed too, without macros |
| Be sure in Go and Python | Our first plan, and built. Python's oracle then disputed answers in three of six new repositories |
| Mend those, and stay sure in Python | Not done. It is the habit that had failed: the next set decides nothing about the one after |
| **Be sure only where no oracle disputes a new repository** | Chosen. That is Go |

No rule had come from these repositories. The clicks ran on real processes, with `test/follow`, while Python could still be sure.

| Oracle | Repository | Clicks | Sure | Sure, and disputed |
|---|---|---|---|---|
| `go/types` | go-chi/chi | 1,500 | 1,498 | 0 |
| | hashicorp/raft | 1,500 | 1,500 | 0 |
| | nats-io/nats.go | 1,500 | 1,500 | 0 |
| | go-gorm/gorm | 5,000 | 4,981 | 0 |
| | spf13/afero | 5,000 | 4,997 | 0 |
| | grpc/grpc-go | 5,000 | 4,982 | 0 |
| Python's `ast` | encode/httpx | 1,500 | 1,426 | 1 |
| | python-poetry/poetry | 1,500 | 1,499 | 0 |
| | Textualize/rich | 1,500 | 1,486 | 0 |
| | paramiko/paramiko | 5,000 | 4,997 | 0 |
| | tornadoweb/tornado | 5,000 | 4,878 | 9 |
| | pydantic/pydantic | 5,000 | 4,760 | 54 |

Spur's first answer was seldom a bad one in Python. In httpx and Tornado, a `try` imports a module and its `except` assigns the same name, so Spur was sure of one of two bindings.
Most of Pydantic's are over which of two `tests/conftest.py` an import means, which depends on how Python is started; there Spur's choice looks the better. Neither is a proof.

## What replaces it

Elsewhere the first definition is a best match. Its namesakes in the repository follow it, or for a local name those in its file. Ctrl-click jumps to it, and the pane there lists the others.

| Repository | Right one first, before and after | In the first three |
|---|---|---|
| pmndrs/zustand, 1,279 clicks | 95.7%, 95.9% | 95.9%, 96.2% |
| Automattic/mongoose, 1,298 clicks | 91.4%, 91.1% | 93.1%, 92.9% |

Those figures include the effect of [the new definitions](bugs/symbol-missed-whole-kinds-of-definitions.md). A click that used to be sure now takes one more search in its repository, unless its name is local. The median stayed at 6 and 12 ms.

**What went:** the reading of macros and of `#if`, and every doubt that served another language. **What stayed:** the search for nearer places that may declare a name (`rivals.go`, `operands.go`). It adds true candidates to the list, which matters more now that a click jumps.
