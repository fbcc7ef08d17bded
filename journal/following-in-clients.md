# Following code on the page, from agents and from a shell

**Problem.** After finding a file, each further hop was a typed search. A file had no tree or outline, and an agent read 500 lines to see one function.
[The server](following-names.md) now finds definitions and uses. This page is about how clients offer them, and what that costs.

All figures are of a signed-in user and `spur up --shards 4 --nodes 2 --replicas 1`. It held Caddy, Jekyll, Kafka, Redis, SQLAlchemy, Go's `src`, and 40 copies of Kafka's paths
as one private repository of 310,160 files. The cluster and a headless Chromium shared three cores of an AMD EPYC VM, at a load average of 20 to 40.

## A click

| Option | Verdict |
|---|---|
| An element for each name | Not built. Layout was already most of the time of opening a file, and links get in the way of selecting text |
| The browser's caret at the pointer | Not built. It gives the nearest place, so a click beside a line would follow its last word |
| A range for each word of the line under the pointer, and `::highlight` to colour them | Chosen. It costs nothing until the pointer moves |

The page sends the byte at which a word starts, and the server says which signs belong to the name. Offsets are counted in the file's text and not in what is shown, which differs
where a long line is cut or U+202E is spelled out. `Response.text()` drops a U+FEFF at the start, so a file with two byte-order marks would have been off by three.

A pane that opens moves the lines, so the second click of a double click would miss. Definitions therefore take the outline's place, and where that pane is closed a click waits 350 ms.
People read a file for longer than a snapshot lasts. Each question then goes to the newest commit with the file's blob id, so an offset never meets another text.

## Opening a large file

Every hop opens a file, and that was the worst wait: a second, beside some 20 ms for the answer to a click. These are medians of seven, in ms from following a link to the first paint.
Each row was timed alternately with 483bcdae, whose figure is in brackets.

| | Caddy's `routes.go`, 505 lines | Redis's `server.c`, 8,851 | Its `server.h`, 5,220 |
|---|---|---|---|
| With the panes | 212 (172) | 1,069 (1,029) | 864 (626) |
| And colouring before the first layout | 191 (172) | 995 (1,038) | 937 (953) |
| And laying out only chunks near the window | 174 (172) | 368 (1,039) | 345 (929) |
| The worst runs of that | 189 (186) | 406 (1,163) | 404 (1,008) |

A trace showed that lines were laid out plain and then again in colour. We expected to save a third there, and saved under a tenth, since the one layout has all the elements of both.
`content-visibility` on chunks of 100 lines did the rest. It guesses that no line wraps, so the chunks around a target are laid out before the page scrolls there.
Colouring only the lines in sight wasn't built, because replacing nodes would disturb selections and the browser's own search. What remains is Prism and making the elements.
The panes cost a small file about 30 ms of CPU after its first paint.

## Loading the page

The browser asked whether each module had changed, and this work adds 12 modules. With a round trip of 40 ms, nine loads of a search's URL took:

| | First visit | Later visits |
|---|---|---|
| 483bcdae | 457 to 514 ms | 466 to 510 ms |
| Files under a hash of them all, which the browser keeps | 550 to 633 ms | 209 to 263 ms |
| And `modulepreload` for each; dropped | 543 to 604 ms | 208 to 239 ms |

So the first visit after each upgrade is about 90 ms slower. Six connections are the limit, and not the depth of the imports. Importing the file view only when it is needed would mend that,
but a browser remembers a failed import until the page is loaded again, so **Try again** would stop working. That wasn't built.

## Finding a file

Sending every path to the browser would take 27 MB before compression for the large repository, so the finder asks the path index. A page of a `path:` search isn't ordered by how well the name fits.
So it asks for the whole name first, then for a part of the name, and then for a part of the path, each in 5 to 15 ms. One letter takes 280 ms in the large repository.

Loose letters have no trigram, and take 50 ms on Go's 11,474 files and 120 to 370 ms on 310,160. The first version added them whenever the list had room, which made `server.go` take 347 ms
from the key to the list, and filled that with noise. Now they are tried only if nothing else matches, and it takes 134 ms, of which 60 wait for the next key. On millions of files they may be refused as too broad.

`repo:` completes by `GET readable?prefix=`, in 2 to 3 ms here. It reads a range of the names that a cursor could already start at, so like any page of that list, its time can depend on how many unreadable names it passes.
It wasn't timed on a large catalog.

## Agents and the shell

Neither can count bytes, so `GET definitions` also takes a name. Reading the line in the client first would have cost a call, and could have met another commit.
`follow_name` gives the definition and the uses together, which keeps the tools to eight. A definition's lines begin after the last blank line or other definition above its name,
which takes in comments, annotations and C's return types with no rule for any language.

Each cell is the median and the worst of 30, in ms, for random calls and types in one file. The page's times run from the click until the links are in the document.

| | Caddy, `routes.go` | Go, `net/http/server.go` | Kafka, `KafkaProducer.java` | SQLAlchemy, `mapper.py` |
|---|---|---|---|---|
| API: definitions | 12, 37 | 11, 68 | 25, 98 | 11, 19 |
| API: uses | 11, 20 | 12, 67 | 13, 26 | 9, 26 |
| API: outline | 4, 11 | 6, 14 | 5, 12 | 7, 9 |
| Page: definitions | 23, 50 | 22, 72 | 37, 122 | 19, 38 |
| Page: and uses | 51, 86 | 57, 108 | 77, 158 | 46, 85 |
| MCP: `follow_name` | 20, 40 | 21, 67 | 35, 187 | 20, 32 |
| MCP: `outline` | 6, 9 | 8, 15 | 8, 10 | 9, 13 |
| MCP: one symbol | 6, 12 | 9, 15 | 9, 22 | 10, 17 |
| `spur definitions` | 94, 120 | 97, 143 | 118, 230 | 96, 115 |
| `spur outline` | 85, 98 | 90, 104 | 91, 106 | 99, 121 |
| Median bytes of one symbol, and of a read from its first line | 571; 5,066 | 333; 18,000 | 1,934; 31,124 | 373; 20,556 |

All 120 clicks got the name that was under the pointer. A command takes 80 ms to start, as `spur --version` does, and 33 ms of that fills go-enry's tables.

## What the tests found

- **Try again** in the tree met the failures of the folders that had been asked for ahead, and then didn't mark the file.
- After Back within a file, the keys' cursor started at the marked line, and not at the name.

Screenshots showed Ruby's `attr_reader :a, :b` nested under its first name, and a tapped name at the very edge of a phone's pane. axe-core reports nothing for a file, a followed name, the finder or the completions, in either theme.
No screen reader was tried, and no browser but Chromium.
