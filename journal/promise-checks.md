# Independent checks of the promises

The list is what the brief, the API's contract and the manual promised at 688d9fc. Models that wrote none of Spur's code made each check, with recorders and oracles that share no code with it.
Every node was its own process. They were killed, paused, cut off, and given old, empty and damaged disks, under load. "Held" is what those runs saw, and no more: the README's known issues were found in other ways.

| Commit | Runs | Faults | Reads | Writes and token checks | Broken by |
|---|---|---|---|---|---|
| 46a083b, which has no fix yet | 15 | 480 | 114,000 | 71,000 | Known bugs, and six new ones |
| d2a30ab, then 26f86f9 | 12 | 331 | 57,419 | 48,651 | Two bugs in fixes, both mended between those commits, and three of the six that were not fixed yet |
| f682b89, then ee5dd66 | 13 | 259 | 62,325 | 53,918 | Two bugs in fixes, both mended between those commits, and the cursor that repeats files after damage, which 35affee fixed afterwards |
| Eight, from e0e21f5 to 6b107ca | 25 | 703 | 158,897 | 98,364 | One cursor that ended early, and three waits that a stopping gateway cut short. Set cases found more, most of them in new fixes |
| ff396e4, then 8a4c865 | 11 | 245 | 46,701 | 26,986 | Two cursors that ended early, and a shard whose twins waited for each other. The twins were mended afterwards |
| 814191b, 7a2f57d and 9f32599 | 20 | 583 | 114,516 | 55,477 | A refill that was reported as lag, since mended, and the rank of a repository that is being made public, a known issue. Set cases found nine more |
| a13e598, ef1dbe1 and 21a3b8a | 32 | 527 | 77,647 | not counted | At ef1dbe1, a push that was lost when a wrong store gave way to the right one. d20e4b3 mended that, and the 11 runs at 21a3b8a showed nothing |
| be25f9e, 7b77422, 0a19b04 and a35994e | 24 | 531 | 97,269 | not counted | Nothing in the records. Set cases found six bugs, two of which lost data. All were mended but the refusal of pushes by a very slow store |
| Five, from fa46ac9 to aa4ac08 | 26 | 575 | 105,659 | not counted | One search with `budget` on overloaded cores, and one repository that was reported as damaged in a run that damaged 72 objects. The 12 runs from ef5c5ca on showed nothing. Set cases found three bugs, since mended |
| dd59b8e, 3f9c9d6 and 30b5e7c | 38 | 1,002 | 245,285 | 112,097 writes | Nothing in the records. A set case found that a change of attributes needed searchable content, since mended but for damaged repositories |
| c76b20a, then 99d088a | 13 | 290 | 71,726 | 36,026 writes | Nothing in the records, and no new bug |
| Seven, from bc0f07d to d18afee | 26 | 537 | 92,534 | 46,258 writes | No loss, leak or wrong answer. On overloaded cores, 20 cheap searches ended with `budget` and two counts got 503. Set cases found two bugs, since mended. [The details](#the-twelfth-check) |
| Five, from 5e0b4b27 to 6f35577e | 23 | 625 | 137,637 | 59,612 writes | No loss, leak or wrong answer. One run on overloaded cores had 62 searches with `budget`, two counts with 503 and one needless gap. Reading found two bugs, since mended. [The details](#the-thirteenth-check) |
| Eleven, from aa5f140e to 24619ef7 | 21 | 570 | 86,938 | over 36,757 writes | Two exact counts that were wrong, in a build that rehearsed nearly every change of access. Reading and set cases found two leaks and deleted text that stayed too long. All have fixes. [The details](#the-fourteenth-check) |
| Eight, from 462329ce to 75260dcd | 29 | 774 | 139,577 | 47,584 writes | No loss, leak or wrong answer in the records. Set cases found a recovery that never ended, false mismatches in `spur verify`, and a list whose time told of hidden names. All three were mended. [The details](#the-fifteenth-check) |

In the second check, some answers lacked a shard that had a sound replica: 12 on overloaded cores, 108 during recoveries, and 11 under faults of a gateway or the store. They were counted as missing, and weren't traced.
In the third, 467 did during recoveries and 16 under a lossy or slow gateway, and none in 27 single faults. It never had free cores, and 13 cheap first pages ended with `budget`; no control was run.
In the fourth, no answer lacked a shard in 84 single faults. Those of recoveries came within 4 seconds of the catalogs' start, when no replica could answer; 13 under overlapping faults weren't traced.
Its column also has the finds of the other testers, and "then held" means that the find's script passed on a later commit, or that the change behind it was undone. Promise 49 is broken only by the known issues of timing, and 95 only as worded here: the manual never promised backups in the status.
The fifth took 17 minutes on a busy machine, so some of its "held" rest on few cases. It did not run the known issues.
In the sixth and seventh, the oracle was changed to let a repository that is being made public rank as private, and that promise was judged apart. The seventh calls a promise broken if a known issue breaks it, and saw only promises 11 and 61 break at its last commit. Some of its set cases ran only at its first.
The eighth and ninth keep to the seventh's rules. The ninth's oracle caught 201 of 204 planted errors. Its damaged repository most likely lost its only copy to the run, but the disks weren't kept, so that isn't proved. One more failure of `spur verify`, at fa46ac9, lost its output, and that case passed later.
It saw promises 36, 43, 61, 62 and 81 break by known issues: a very slow store, overloaded cores, and a last copy on a drained machine. On calm cores a backlog's slowest push took 5.3 s, as on 688d9fc.
The tenth had a new recorder, and calls broken only what it saw. The eleventh ran that recorder with new seeds, three runs of them at 99d088a, and also counts promises 49, 61, 67 and 82, which the README's known issues break and it didn't run.
That oracle lets pass any inexact count, needless missing shards under overlapping faults, any damage or early 410 in a run that harms the store, and unreported lag once over 100 repositories lag.
Other testers took the clients and the operator's tools, which these recorders don't cover. Each bug that they found has its page here.

| | Promise | 46a083b | d2a30ab, then 26f86f9 | f682b89, then ee5dd66 | e0e21f5 to 6b107ca | ff396e4, then 8a4c865 | 814191b to 9f32599 | a13e598 to 21a3b8a | be25f9e to a35994e | fa46ac9 to aa4ac08 | dd59b8e to 30b5e7c | c76b20a, then 99d088a | bc0f07d to d18afee | 5e0b4b27 to 6f35577e | aa5f140e to 24619ef7 | 462329ce to 75260dcd |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Every returned line matches the query, at the reported number, with the reported text, and every returned location satisfies the whole query. | broken | broken, then held | held | broken, then held | held | held | held | held | held | held | held | held | held | held | held |
| 2 | Each repository is shown at exactly one commit in an answer, and at the same commit in all pages, exports, counts, files and folders at one snapshot. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 3 | A returned location is a file that the reported commit has at that path, with that blob: none left over, none from another commit. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 4 | During a force-push or a large push, however large and however late its shards, a search shows all of the old commit or all of the new one. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 5 | Deleting or rewriting a shared blob in one repository neither hides it from the others nor leaves it behind. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 6 | Identical files are one result, `locations` holds only readable ones that satisfy the query, and `language` is the first one's. | broken | broken | broken | held | held | held | held | held | held | held | held | held | held | held | held |
| 7 | `ranges` are sorted byte ranges in `text`, merged where they overlap. A line over 1,024 bytes is cut to a window around its first match, with `offset`, and `truncated` if it goes on. A match on the path alone has no lines. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 8 | With `context` N (at most 100), a line's `before` and `after` hold its neighbours in that same content, each cut to its first 1,024 bytes. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 9 | A result has every matching line up to `max_lines`, and every readable matching location up to `max_locations`. Past either, or past 32 MiB, it is marked `more_lines` or `more_locations`, and the answer has `lines` or `locations`. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 10 | Of more than `max_lines` lines, a result has the best, the same every time: definitions, the phrase, the most terms, whole words, the earliest. | broken | broken | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 11 | The order is repeatable across pages, replicas and `limit`: definitions, file names, whole words, substrings; exact case first; source before tests, vendored and generated; private, then stars, then forks. While an upgrade indexes again, it is by tier alone. | held | held | held | held | held | broken | broken | broken | broken | broken | broken | held | held | held | in part |
| 12 | Literals, regexes, operators and qualifiers mean what the query language says, on text decoded as it says (BOMs, U+FFFD and `lossy`, CRLF, lines, NUL means binary). | broken | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 13 | `symbol:` returns the defining lines of that name in 16 languages, for a file's first 262,144 definitions. If it may miss more, the answer has `oversized_files`. | held | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 14 | A push's `attributes` decide `is:vendored`, `is:generated`, `is:test` and `lang:` for that path in that repository alone, and a later line without them takes them away. | broken | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 15 | `is:fork`, `is:archived`, `repo:` and `org:` follow the repository's settings and name, once a change is answered. | broken | broken, then held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 16 | Every text file up to 100 MiB is searched whole. Binary files, links and larger files are found by path only. A larger one makes a content search partial (`oversized_files`, with the count) if it is readable and the qualifiers allow it. | broken | held | held | broken, then held | held | held | held | held | held | held | held | held | held | held | held |
| 17 | An answer that isn't partial has every match in every readable repository in scope, at its snapshot. | broken | broken, then held | held | broken, then held | held | held | held | held | held | held | held | held | held | broken, then held | held |
| 18 | `partial` is true exactly when there is a reason, and each reason excuses only its own omission. `limit` needs a full page (`limit` files or 32 MiB) and has a cursor. `budget` has a hint. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 19 | Missing shards are always counted. `shards_missing` is given exactly when `shards.missing` is above 0, and absent files come from no more shards than that. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 20 | A shard is missing only if none of its replicas can answer: it is counted exactly. One lost, paused, added or drained machine causes no partial answer with 2 replicas, nor do two with 3. | broken | in doubt | in doubt | broken | held | broken, then held | broken | broken | broken | broken | broken | broken | held on calm cores | in part | in part |
| 21 | A search that reaches a gateway as it starts waits for the map, and isn't answered with all shards missing. `/readyz` is 200 only once every shard has answered (any shard, after 2 minutes), and while the catalog answers. | broken | not checked | held | held | held | held | held | held | held | held | held | not checked | not checked | held | held |
| 22 | A cursor goes on at the same snapshot with no gap or repeat, on any gateway. `shards_missing` and `budget` stay on later pages. | broken | broken | broken | broken, then held | held | held | held | held | held | held | held | held | held | held | held |
| 23 | A snapshot or a cursor lasts at least `--snapshot-age` (5 minutes), and then gets 410. | held | held | held | broken | broken | held | broken | broken | broken | broken | broken | broken | in part | in part | in part |
| 24 | `commits` covers every repository in the results, and each readable one that `repo:` names. `GET repos/NAME?snapshot=` gives the commit of any other. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 25 | An export has every location and line at one snapshot, and ends with a closing line, without which it failed. A file that loses its last replica midway is marked `more_lines`, with `shards_missing`. | broken | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 26 | An export ends after 5 minutes or `timeout_ms`, with `budget` and a cursor. That resumes it with no gap or repeat, within 5 minutes and for an hour in all, also under another leader. Only `budget` doesn't carry over. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 27 | An `exact` count is the number of readable matching locations at its snapshot, and its groups by repository, owner or language are right and add up. A count waits for a paused shard as long as its timeout allows. | broken | broken | held | broken, then held | held | held | held | held | held | held | held | held | held | broken, then held | held |
| 28 | An estimate's true number lies between `low` and `high` 99 times in 100. `groups` is given when some may not be listed. | held | held | held | held | held | held | held | held | held | held | held | not checked | not checked | not checked | held |
| 29 | `GET file` gives the text, or the lines asked for, of the commit at that snapshot, with `Spur-Commit` and `Spur-Blob`. Binary gets 400, oversized 413. A download that fails is broken off, never cut in silence. A file that exists is never 404. | held | held | held | broken, then held | held | held | held | held | held | held | held | held | held | held | held |
| 30 | `GET tree` lists exactly a folder's entries at that snapshot, or 5,000 with `truncated`. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 31 | `GET readable` lists exactly the repositories that the caller can read, by name, and `GET repos` all. Only one whose name or access changes meanwhile may be skipped or repeated. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 32 | A damaged repository is left out whole, and named with the reason `damaged`, until a full push. All others stay complete. | held | not checked | not checked | broken, then held | broken | held | held | held | held | held | held | not checked | in part | in part | not checked |
| 33 | An acknowledged push is never lost, and `acknowledged_commit` is always current, also for a push that landed unanswered. | broken | held | held | broken, then held | held | held | broken | broken | broken | broken | broken | held | held | held | held |
| 34 | A write that gets a 4xx has changed nothing. After a 5xx or a broken connection it has landed whole or not at all. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 35 | A push whose `base` isn't the last acknowledged commit gets 409, so two never land on one base, and none gets 409 without a rival. A repeat of the last push gets 200 and changes nothing. | broken | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 36 | A push needs no shard to be up. With the store down it gets a clear error (503). | held | held | held | held | held | broken | held | held | broken | held | broken | held | held | held | held |
| 37 | A push may name by `blob` content that is searchable, earlier in the push or at that path. Otherwise it gets 422. Such a push, once acknowledged, has that content, even if its last other copy is deleted meanwhile. | held | held | held | broken, then held | held | held | broken | held | held | held | broken | broken | in part | in part | in part |
| 38 | An acknowledged push is searchable within 60 seconds, or answers report its lag. Nothing becomes searchable while every gateway is down. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 39 | `lag` counts every readable repository in scope with a push acknowledged over 10 s before the request and not in the snapshot, or held back from a new reader, and names the 100 furthest behind. `seconds` is the oldest such push's age, within a second. | broken | held | held | held | held | broken, then held | held | held | held | held | held | held | held | held | held |
| 40 | `wait=true` answers `searchable: true` only when every later search sees the push or counts its shard as missing. It gives up only after 60 s, or at once for a damaged repository. | broken | held | held | broken, then held | held | held | held | held | held | held | held | held | held | held | held |
| 41 | Once any answer, or `indexed_commit`, has shown a commit, no later first page on any gateway shows an older one. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 42 | A late replica holds back only the repositories that touch it. A sole replica that is silent for 3 s holds back nothing. | broken | not checked | not checked | held | held | held | held | held | held | held | held | not checked | not checked | in part | in part |
| 43 | A backlog slows pushes by up to 5 s each, and refuses none. A small push never waits for large ones. A large one waits 30 s at most, and then gets 429. | not checked | not checked | not checked | held | held | broken, then held | broken | broken | broken | held | held | broken | not checked | not checked | in part |
| 44 | After faults end, every push becomes searchable, answers are whole, and all replicas return, with no one's help. | held | held | held | broken, then held | broken | held | held | held | held | held | held | held | held | held | held |
| 45 | A deleted repository's name starts empty when it is used again. A renamed one keeps its files and readers, and its old name is absent. | held | broken, then held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 46 | No result, file, folder, state, or entry in `commits`, `lag`, `damaged`, groups or lists comes from a repository that the caller couldn't read during the request. | broken | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 47 | Once a change of access or of a team, a rename or a deletion is answered, it holds on every gateway for every later request, even with an older cursor or snapshot. | broken | broken, then held | held | broken, then held | held | held | held | held | held | held | held | held | held | broken, then held | held |
| 48 | A cursor or a snapshot shows only repositories that the caller could read both then and now. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 49 | An unreadable repository looks like an absent one, and adds nothing to any count, reason, hint, suggestion or refusal. It may change `took_ms`, and whether a search reaches its timeout. | held | held | held | broken | held | held | broken | broken | broken | held | broken | held | in part | broken, then in part | broken, then in part |
| 50 | Readers whom a repository's own settings add never see a commit that was replaced before. Until the earlier pushes are searchable, its commit is `""` for them and `lag` lists it. Who is new goes by the teams at the change. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 51 | With no such change pending, someone who joins a team that reads a repository sees it at once. One who is held back is told so in `lag`. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | in part |
| 52 | A change that adds readers waits at most 10 s for earlier pushes, and then answers `pending: true`. A removal holds at once. | not checked | broken, then held | held | broken, then held | held | broken, then held | held | held | held | held | held | not checked | not checked | not checked | held |
| 53 | A wrong, expired or revoked token gets 401 on every gateway, and is never taken as anonymous. A valid one never gets 401. | broken | held | held | held | held | held | held | broken | broken | broken | broken | held | held | held | held |
| 54 | Only the admin writes. A token that can only push reads no code, sees no `readers`, sets no `web_url`, writes only to its owners and names no content that it didn't send. A write is judged by its token when it lands. | held | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 55 | A session's cookie holds no token and only reads. Signing out ends every copy on every gateway. It also ends with its token, a new sign-in, or after 30 days. | held | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 56 | A JWT needs `exp` and a signing key of the JWKS. A withdrawn key stops within 5 minutes, and all do after 16 minutes without the JWKS. | held | held | not checked | held | held | held | held | held | held | held | held | not checked | not checked | not checked | in part |
| 57 | `If-Match` and `If-None-Match` writes land only at that version, and get 412 otherwise. A version never comes back. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 58 | A write whose client has closed its connection never lands on top of one that began afterwards, if the close reached the gateway's machine. | broken | held | held | held | held | held | held | held | held | held | held | held | held | held | not checked |
| 59 | Only holders of the cluster secret connect to internal ports. Logs hold no query and no login. The local admin token goes to no other server. Only a token's hash is kept. | held | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 60 | `/mcp` reads exactly what its token may, refuses another site's `Origin` (403) and a bad token (401), and says `Complete answer` only when nothing is left out. | not checked | not checked | not checked | held | held | held | held | held | held | held | held | in part | not checked | held | in part |
| 61 | A query that is too broad gets 422 `too_broad` with a hint, and is never left to run without limit. | not checked | not checked | not checked | broken | broken | broken | broken | broken | broken | held | broken | broken | not checked | in part | not checked |
| 62 | A query is refused or cut short (`budget`) only for its measured cost. On a healthy cluster that isn't overloaded, any other first page is neither. Under a flood, others' searches may be. | held | held | not checked | broken, then held | held | broken, then held | broken | broken | broken | held | held | in doubt | held on calm cores | in part | in part |
| 63 | A search or a count is answered by `timeout_ms`, except that a round of calls to shards gets 300 ms, each call to the catalog 2 s (then 503), and a page of over 512 KiB 2 minutes. | broken | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 64 | A caller who has used up their share gets 429, and other callers don't. One caller can fill only half of a gateway's queue and exports. | held | held | held | held | held | broken, then held | held | held | held | held | held | not checked | not checked | in part | in part |
| 65 | A valid request never gets 400, 401 or 500. 429 and 503 have `Retry-After`, and each refusal has a hint. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 66 | Input past a limit is refused at once, with a hint, and changes nothing. | not checked | not checked | not checked | held | held | held | held | held | held | held | held | not checked | not checked | in part | in part |
| 67 | Large pages, exports, downloads, files with many definitions and large pushes take bounded memory, and don't get healthy shards called missing. | broken | not checked | not checked | held | held | broken, then held | broken | broken | broken | held | broken | broken | not checked | not checked | in part |
| 68 | At the peak (400 searches and 500 pushes a second) answers come in under a second. Pushes and upkeep yield to ordinary searches, so a burst of pushes doesn't fail them. | not checked | not checked | not checked | broken, then held | held | held | held | not checked | not checked | held | held | not checked | not checked | not checked | in part |
| 69 | `GET status` answers, or gives 503 within 7 s with the members' states. `needed_hosts` names each host that can't be spared. | not checked | not checked | not checked | held | held | held | held | held | held | held | held | not checked | not checked | in part | in part |
| 70 | `spur verify` compares every stored tree with the shards at one snapshot, and exits 0, 1 (differences or damage) or 2 (shards missing). | held | held | held | held | held | held | held | held | held | held | held | held | held | held | broken, then held |
| 71 | Stores, logs and etcd stay bounded under steady pushes. Deleted content leaves the shards' disks within a minute (1 MB) to 4 weeks (10 GB), and the store about four hours later. Backups and `set-aside` keep theirs. | not checked | not checked | not checked | held | not checked | held | broken | broken | broken | broken | broken | not checked | not checked | broken, then held | not checked |
| 72 | Any one process may be killed, paused or cut off, one way or both, also the leader or a gateway that feeds. Searches on the other gateways and writes go on. | broken | held | held | broken, then held | held | held | held | held | held | held | held | in doubt | held on calm cores | held | held |
| 73 | Overlapping faults, partitions and the loss of every gateway may stop the service, and never make it wrong. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 74 | Searches go on while two of etcd's three members answer, with or without a leader. One member down costs nothing. With two down, all three must return. | held | held | broken, then held | held | held | held | held | held | held | held | held | held | held | held | held |
| 75 | With the object store down or slow, searches go on and nothing is lost. If every catalog restarts meanwhile, searches wait for the store. | held | held | held | broken | held | held | held | held | held | held | held | held | held | held | held |
| 76 | `spur up` and `spur machine` restart a child that dies, stop on a signal, and have all that they had. | held | not checked | not checked | held | held | held | held | held | held | held | held | held | in part | in part | in part |
| 77 | A machine that is back within `--rebuild-after` keeps its replicas. After that they are rebuilt elsewhere. Two replicas never share a machine. | held | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | in part |
| 78 | A full etcd stops writes with 503, while searches go on and nothing is lost. A higher quota ends that. | held | held | held | held | held | held | held | held | held | held | held | not checked | not checked | not checked | held |
| 79 | An answered write survives `kill -9` and power loss everywhere, and the loss or rollback of every disk that isn't durable. A process that is behind counts as missing. | held | held | held | broken, then held | held | held | broken | broken | broken | held | held | held | in part | in part | in part |
| 80 | It also survives the loss or rollback of one etcd member's disk at a time. `--unchecked` may lose writes. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 81 | Any byte of any cache or object may be bad: no answer is wrong, and while one good copy is left it is repaired unasked. An empty, old, foreign or full disk heals. | held | held | broken, then held | broken, then held | broken | held | held | held | broken | held | held | in part | in part | in part | in part |
| 82 | A cluster whose etcd is empty or older than its store refuses to start, and names `spur recover`. Without `--accept-loss`, that goes on only if no answered write is missing. | held | held | held | held | held | held | held | held | held | held | broken | not checked | in part | in part | in part |
| 83 | A recovery loses nothing that a catalog's disk had. From the store alone it loses at most the last 5 s, and writes made while the store was down. | held | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | broken, then in part |
| 84 | After a recovery, earlier snapshots and cursors get 410. After one with a possible loss, all tokens and sessions end, but not the admin token or JWTs. Old copies of both etcd and the store, put back without `spur recover`, pass for a restart. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 85 | A process that outlives a recovery or a rollback shows nothing of the lost history, and no replaced commit shows again. | held | held | held | held | held | held | held | held | held | held | held | held | held | held | held |
| 86 | A backup that exits with 0 is the cluster at one moment, with every write answered before it began. One that fails or is cut short leaves the last one usable. | not checked | not checked | not checked | broken, then held | held | held | held | held | held | held | broken | not checked | held | held | broken, then held |
| 87 | Of two copies of a cluster on one store, the later refuses to start, or neither deletes anything. A proxy's answer never passes for the store's. | held | held | held | held | held | held | held | held | held | held | held | not checked | not checked | not checked | in part |
| 88 | An earlier release's data opens whole, also if the upgrade is interrupted, and the two releases refuse each other. | held | held | held | held | held | held | held | held | held | held | held | in part | in part | in part | held |
| 89 | The command line says on stderr what an answer leaves out, and exits 2 if shards were missing, a repository is damaged or the search stopped early. An export with no closing line is an error. | not checked | not checked | not checked | held | held | held | held | held | held | held | held | not checked | not checked | in part | not checked |
| 90 | The Go client repeats only what is safe: not a deletion, a rename or a push without a base. It follows no redirects. | not checked | not checked | not checked | held | held | held | held | held | held | held | held | not checked | not checked | not checked | in part |
| 91 | Code stays text in the page, a terminal and a spreadsheet. The page never shows a signed-out, partial or cut-off state as complete. | not checked | not checked | not checked | held | held | held | held | held | held | held | held | not checked | not checked | not checked | in part |
| 92 | `spur push` indexes exactly `HEAD`, or a folder without its ignored files. A new repository is private, and another source changes neither files nor settings. | not checked | not checked | not checked | broken | held | held | broken | broken | broken | broken | broken | not checked | not checked | broken, then held | in part |
| 93 | `spur sync` makes public only what anyone can fetch, turns private what closes before it pushes more, and gives no repository another's readers. Over ssh, and for a new repository at an old URL, git alone can't tell. | not checked | not checked | not checked | broken | held | held | held | held | held | held | held | not checked | not checked | not checked | in part |
| 94 | `spur sync` deletes only what it pushed, and nothing if a listing fails, is empty or loses over `--max-delete`. Logins are never logged or stored. A webhook needs its secret, and never makes a repository public. | not checked | not checked | not checked | held | not checked | held | held | held | held | held | held | not checked | not checked | not checked | in part |
| 95 | Each alert can fire, and lag, damage and stale backups show in metrics and status. | not checked | not checked | not checked | broken | broken | not checked | held | held | not checked | not checked | held | not checked | not checked | not checked | in part |

## The twelfth check

This is the first check after d26cf91. It ran on three cores of a busy machine, while the changes landed. The tenth's recorder gained new faults and a check of `stale`, and its oracle was not loosened.
In the table above, "in part" means that only some of a promise's clauses were tried, and that those held. Promises 20, 23, 37, 61 and 67 are broken by [known issues](../README.md#known-issues), which it didn't run. Promise 43 was [given up](#promises-that-got-weaker).

| What was tried | Commits | Seeds | Faults | Reads | Result |
|---|---|---|---|---|---|
| Overlapping faults, once with pushes kept pending | bc0f07d | 46101, 46102 | 59 | 13,664 | Held, with the rank of a repository that is being made public |
| Partitions, with rebuilds and drains, or with bursts | f4fe38c, df2cb0e | 46103, 46601 | 57 | 7,568 | Held |
| One fault at a time | d18afee | 46801 | 10 | 5,631 | Held |
| Recoveries, and damage to the store | df2cb0e | 46602, 46604 | 48 | 5,070 | Held. No answer had a damaged repository |
| 192 shards on 96 processes, whose ranges' owners were dead, slow, stuttering, cut off one way or on an older map | d113a76, a8b4536 | 46301, twice | 41 | 6,931 | No wrong answer, and no shard missing at a sound gateway. Both runs failed on `budget` |
| Outages of three to six of six machines, some of which came back empty | 687eb1e, df2cb0e, d18afee | 46401, 46603, 46606 | 44 | 13,052 | Held. With over half down, the layout changed only once, when that run also drained machines |
| Changes between one, two and three replicas | 687eb1e | 46402 | 29 | 4,504 | Held |
| 300 clients that push and 150 that search, with kills | 687eb1e | 46403 | 20 | 2,499 | Held. The flood's own answers were checked only for their status and `Retry-After` |
| A build with three commands an entry, so that the leader overlapped 767 entries | df2cb0e | 46605 | 25 | 3,293 | Held |
| A cluster of d26cf91, killed under load with 35 pushes pending, and 25 more times as it upgraded | 687eb1e | 46404 | 41 | 2,959 | Held |
| Data of all four releases, and backups of the three that have them, opened under repeated kills. Random queries on about 10,000 real files were compared with Python's `re` | f4fe38c, d113a76, d18afee | 46201 to 46204, 46702 to 46704 | 106 | 4,431 | Held |
| Sign-in at a mock of GitHub, with kills and pauses | a8b4536, df2cb0e, d18afee | 46501 to 46503 | 57 | 22,932 | Held |

The first wide run shared its cores with a build and other runs. It had 19 cheap searches with `budget`, six of them under no fault, and two counts with 503.
It was repeated once, alone on those cores, and had one such search. That came after the slow owner had been bypassed, and its slowest call spent 337 ms outside the shard process, against 0.2 ms inside.
With no fault, that run's searches took up to 0.94 s. So overload is the likely cause, but that isn't proved, and promises 62 and 72 are in doubt at that width.
Two later wide runs, at 2a3b067, aren't in the totals, and both passed. Seed 46901 had 29 overlapping faults and 1,169 reads, and 46902 had 12 single faults of gateways and 2,815 reads. d26cf91 passed the latter too, with like times.

Three set cases held. A push whose client hung up while it waited in line never landed, nor did one whose token was revoked there. Links that died unseen while idle cost no search a shard.

A last set of six runs was made on 361fb40, with seeds 46951 to 46955. Five passed, with 63 faults and 10,994 reads. In the sixth, [etcd hung after a kill](bugs/a-kill-at-the-first-start-hung-etcd.md), which broke promise 76. Its fix came after the check.

### New bugs

- **Slow clients held up a small push.** Sixty zstd bodies that stopped inside their header kept the memory for small pushes, and another token's push of 180 KB took 14.3 s. Since 7444634 it takes 0.1 s.
- **Work told of a private repository's paths.** With 3,000 hidden files between two of the caller's reader lists, 150 right guesses at a path counted 173 µs, and wrong ones 74. At d26cf91 they were equal, and since d18afee they are again.

The same case still shows 99 µs for words, where d26cf91 showed 153, and 99 µs for `symbol:`, where it showed none. That is the manual's limit of some nanoseconds for each block. The shard's author found that d26cf91 [had the gap for `symbol:` too](sights.md#what-remains), given one readable definition.
The hidden files' language or extension adds 35 to 70 µs of real time that isn't counted, and added about 45 at d26cf91. Charged work was always equal, and a secret of one file made no gap in counted work.

### Promises that got weaker

The rules for folders, stores and healing replace parts of promises 71, 82, 84, 86 and 92. These three changes are outside those rules. Each is deliberate, and has its step in the changelog.

| Promise | At d26cf91 | Now |
|---|---|---|
| 43 | A backlog delayed a push by 5 s at most, and refused none | In a flood, even a small push can wait 30 s and get 429 |
| 11 | A shard answered in order of tier while an upgrade indexed its text again | It is missing meanwhile, unless the upgrade goes through d26cf91 |
| 23 | It made no exception for an upgrade | Cursors and snapshots from before this upgrade get 410 |

### New promises

| Promise | Result |
|---|---|
| `stale` lists exactly the readable repositories in scope whose mirrors are stale | Held |
| An owner of a range can cost time, but changes no answer and makes no shard missing | Held |
| An overloaded gateway goes on answering, and gives the rest a quick 429 | In part: the refusals weren't timed |
| Tokens and owners take turns to push, and a small push never waits for a slow client | Broken, then held. The turns weren't checked |
| Nothing is rebuilt or forgotten while over half of the machines are down, and shards move back afterwards | Held, by each machine's number of shards |
| Shards with no replica are rebuilt first, and rebuilding fills no disk | Not checked |
| `spur resize` keeps answers complete | In part: they were right under faults, but no calm run was made |
| Only users on the roster sign in, a removal from it holds at once for sessions and tokens, and `--require-sign-in` refuses anonymous callers | Held |
| A code for a sign-in or a grant works once, and only with its own verifier. No token makes another, an agent's works only at `/mcp`, and none of the provider's is kept | Held |
| The audit log has each read and no token. While it can't be written, reads get 503 and removals land | Held |
| Sign-ins last 12 hours, grants 30 days, and a user's own tokens 90 at most | Not checked |
| Other sites' names, JWTs for other purposes, reusable claims and revisions in URLs are refused. With the JWKS down, JWTs get 503 | Not checked |
| A stored push waits a minute at most for the log, a full disk stops a catalog with its reason, and `lag.newer` marks what is searchable by now | Not checked |
| A guess never reaches readers, only the cluster proves a store current, and a shard with a damaged repository deletes nothing | Not checked here: another tester took these |

### Tests that were replaced

- **The shard's tests of sights** have the same slack, and more guesses. The test of the sieve and two relative bounds on work were replaced for a while, and came back with d18afee.
- **`test/faults`** changed only its build tags, and gained a test of owners. The fan-out's tests changed their signatures, and one test of departures uses 60 routes in place of 100.
- **The upgrade's tests** lost the refusal of `symbol:` and the order by tier, with that behaviour. They now require that an unfinished shard answers nothing, and that `symbol:` never fails. The kills and power cuts remain.
- **The tests of pushes** follow the new budget, and now check that every pool is given back. The test that a backlog refuses none went with its promise, as did those of a token's half of the memory for small pushes and of a lone core's rests.
  One lost its check that a large push goes on beside a slow one, and got it back in 7444634.

## The thirteenth check

This one followed splits, zones, packers, leases, moves and rolling upgrades. It ran on up to nine cores of a busy machine, and on more for the wide runs.
The recorder gained those operations as faults, pushes with settings, and two queries of paths. Its oracle learnt which shard has a blob in a split cluster.
In a run with splits it no longer works out whether a gap under overlapping faults was needless. It still requires that every gap is counted.
Of 242 errors that were planted in one such record it caught 234. The rest were counts and lists that were off by one. Overlapping writes can excuse those, but they weren't traced.

In the table above, "in part" is as in the twelfth. The [known issues](../README.md#known-issues) weren't run, and still break promises 20, 23, 37 and 61 in their cases.

| What was tried | Commits | Seeds | Faults | Reads | Result |
|---|---|---|---|---|---|
| Overlapping faults with eight gateways, so that some are packers for others | 5e0b4b27 | 47101 | 35 | 6,636 | Held |
| Splits from 2 or 4 shards to 14 or 16, under overlapping faults, or partitions and bursts. Backups ran meanwhile and were killed, and five were restored and compared | 5e0b4b27, 6cfcb984 | 47201, 47206 | 87 | 13,889 | Held |
| Splits beside four recoveries, or damage to 87 objects, or drains, rebuilds and changes of the number of replicas | 5e0b4b27 | 47202 to 47204 | 88 | 14,265 | Held |
| A repository of 21,000 files on two shards, whose access changed all the time | 6cfcb984 | 47205 | 30 | 4,852 | Held |
| A build with tiny thresholds, so that ordinary pushes had many bundles, were refiled and left a former version. With splits, and once with pending pushes and 124 damaged objects | 3bfee9bb | 47207, 47208 | 82 | 15,209 | Held. A repository was damaged, named, and healed by a full push |
| 192 shards on 96 processes split to 260, while owners of ranges failed | 6cfcb984 | 47111 | 24 | 2,790 | Held |
| One zone of three killed, paused, cut off or emptied, during splits | 5e0b4b27, 3bfee9bb | 47401, 47402 | 16 | 17,004 | The first run failed, as below. In the second, no other gateway failed a search or a write, or lacked a shard |
| A rolling upgrade to the tests' next release, partly taken back and then finished, during splits. Once with other faults, and once with none | 5e0b4b27, b741a331 | 47501, 47502 | 60 | 8,917 | Held. With none, every answer of the other gateways was whole |
| `spur etcd move`, with a kill or a pause just after the command, beside other faults | 5e0b4b27, b741a331 | 47601 to 47603 | 49 | 13,318 | Held. Only in the third, where the new etcd was slowed and then killed, was the move surely still under way |
| A cluster of d26cf91, killed under load and again as it upgraded, and split at once | 5e0b4b27 | 47801 | 22 | 4,429 | Held |
| Every process killed at once under load, with 120 shards on 60 processes | b741a331 | 47112 | 4 | 3,220 | Held. No answer lacked a shard from 8 s after the restart |
| **The last set:** overlapping faults with packers, and partitions, recoveries or damage to the store during splits. One backup was restored | 6f35577e | 47951 to 47954 | 128 | 33,108 | Held |

**The first run of zones** shared three cores with other work, and the machine's load passed 200. It had 62 cheap searches with `budget`, two counts with 503, and one search that lacked three shards 21 s after a zone's return.
The second had five calm cores, a new seed and 13 losses of a zone, and showed none of that. So overload is the likely cause, but that isn't proved.

**Mistakes of the check itself.** Three runs first failed on order, because the oracle's ranks are for one word and were applied to a new query of paths. That query is now left out of the check of order, and their records then passed.
One run asked for fewer shards than it had begun, and rightly got 400. The first comparison below took `-word` for a negation, and the run of leases called one route that doesn't exist.

These set cases aren't in the totals.

| Case | Commits | Result |
|---|---|---|
| 2,250 random queries by five callers on about 12,000 real files, while those aged, changed hands and were split | 6cfcb984, 3bfee9bb | Every page and count equalled that of 1b70382, lines and order included. The 147 sets of the second run that were compared with Python's `re` were equal too |
| Data of all four releases, with pushes pending, opened under kills, split to seven shards and restored from the store | 3bfee9bb | Whole. A cursor of d26cf91 went on across all of that but the restore, and earlier ones got 410 |
| 16 passes of permissions with a lease of 30 s, under 43 faults of catalogs, etcd and gateways | 5e0b4b27 | Of 6,963 reads, 1,061 fell outside every lease, and none of those was served. Every removal held at once |
| `spur move` in mid-split and after a first backup, killed again and again | 5e0b4b27 | Whole, with its tokens and a revocation. The old folder then refused `up`, `backup` and `recover` |
| A download, a page of 32 MB and two pushes, each kept going for over a minute of a split. `spur verify` ran beside the pushes | 5e0b4b27 | Whole. The split waited for them |

### New bugs of the thirteenth

Both were found by reading, shown by a test, and mended in 2d557c11 and 6cfcb984. No release had either.

- [The limit on files judged a push by the wrong shards.](bugs/limit-on-files-read-the-wrong-shards.md)
- [A push of an ended pass could still name readers.](bugs/push-outside-its-pass.md)

### New promises of the thirteenth

| Promise | Result |
|---|---|
| A split keeps answers complete, ends no cursor, export or push, and goes on after the loss of any process | Held |
| A backup or a recovery in mid-split has every shard | Held |
| With three zones and two replicas, the loss of one leaves answers complete, and pushes go on | Held on calm cores |
| A packer that fails costs only time | Held for what was stored and answered. The time wasn't measured |
| A push's settings hold from its first answer | Held |
| A huge repository's removal of access holds at once, also for older snapshots | Held |
| An owner that joins scans changes no answer | Held |
| A pass that has been ended can't write | Broken for pushes, then held |
| The host's users get 503 once the lease ends, and not before, across failovers | Held. A recovery ended the lease, its open pass and its tokens |
| A push is refused for want of memory only if it touches a full process | Broken, then held, also with two real processes |
| `spur move` keeps data and tokens, survives being cut short, and retires the old folder | Held, with a folder as the store and one machine |
| `spur etcd move` loses nothing, and a catalog with only the old list ends | Held, between two etcds of three members |
| An upgrade can be taken back until it is finished, and can't be finished beside an old process. Afterwards an old one serves nothing | Held |
| Cursors go on from d26cf91 | Held |
| Weights, `spur weigh`, warm replicas, and a split's wait for free space | Not checked |
| `spur sync --permissions` gives what each host does, sign-in, and the steps of [the company's page](../docs/company.md) | Not checked. The sync's order of writes was only read |
| Work and time tell nothing of private code | Not checked |
| Power loss, and partitions on real machines | Not checked here |

## The fourteenth check

This one followed branches and tags, rehearsals, provisional snapshots and the signatures of tiny shards. It ran on four shared cores, and on more for the wide run.
The recorder gained refs that are pushed, deleted and made again while their repositories change names and readers. Its oracle judges eight ways of selecting them, and each group of a count by ref.
It caught 125 of 126 planted errors. In a run with splits it doesn't judge what an answer with missing shards leaves out.

An *eager* build rehearsed the changes of any repository with one file for each shard, and its leader answered provisionally however near the witnesses were.
Nine runs had `spur-lab check` in place of the recorder's readers, and their reads are its pages. The known issues weren't run.

| What was tried | Commits | Seeds | Result |
|---|---|---|---|
| Partitions and overlapping faults, before refs could be searched. The second was eager | aa5f140e, b0473d17 | 58101, 58102 | Held |
| Refs under overlapping faults, and then eagerly with pending pushes and a split from 12 shards to 24 | d2de991e with the coming b37bb69d | 58201, 58202 | Held |
| Refs with 81 damaged objects and shards that were away past the horizons; and with three recoveries, uneven weights and `spur weigh` | 182ef424 | 58203, 58204 | Held |
| One fault at a time | bd992b23 | 58206 | No other gateway failed a search or lacked a shard |
| `spur-lab check` with refs, eager but for the fourth seed | bd992b23, 31bd675b | 58205, 58207 to 58210 | Seed 58207 ran twice, and had one wrong count each time |
| The same, all eager, after the fix. They had about 5,500 counts | 2ec58ae4, e3eb4b9c | 58302, 58303, 58404 | Held |
| 192 shards on 96 processes, whose twins paused together all the time while gateways failed | 82632d87 | 58301 | Held |
| **The last set:** refs under partitions, a split, pending pushes and overlapping faults | ebb582b8, e3eb4b9c, 24619ef7 | 58401 to 58403, 58405 | Held. While bundles were unreadable and a gateway was dead, 39 answers lacked a shard whose replica had no fault. They said so, and weren't traced |

These set cases aren't in the totals.

| Case | Commits | Result |
|---|---|---|
| 7,500 random queries of tiny shards, with case folding, Unicode, regexes and paths, by four callers and at older snapshots | b0473d17, ebb582b8 | Every answer equalled that of 42a7b6e1. 2,988 had results |
| Data of all four releases, with pushes pending, opened under kills, and backups of the three that could make one | bd992b23, ebb582b8 | Whole, and each then took a ref |
| A hidden ref against an absent one in 12 kinds of request, 18 awkward names, 280 racing new refs, and a backup with refs | bd992b23, ebb582b8 | Held |

### New bugs of the fourteenth

- [A rehearsed step hid files from earlier searches.](bugs/rehearsed-step-hid-files-from-earlier-searches.md) In the count whose record was kept, a ref had three of its four files, while its reader's removal was landing.
  A search would have been excused then, and only the rule for counts was strict enough. A later test stages that case, and gets the same count without the fix.
- **Old refs turned public with a new history.** After `git init` in a project's place, `spur push --repo NAME --public` published the private tags of the history that was thrown away. So did `--public` after a history was cleaned. e3eb4b9c mended both.
- [A hint named a lost repository's refs.](bugs/hint-named-a-lost-repositorys-refs.md)
- **Deleted text stayed over two minutes** on a shard of 1 MB that got a push every 3 s. Since ebb582b8 it goes within 30 s.

Another reader found that a ref search told which owners exist, which 5f117160 mended. This check had missed that.

**Mistakes of the check itself.** Seed 58202 first failed because the recorder still expected 12 shards, and in 58205 the faults began before the checker had its tokens, so it read nothing.
The first comparison of tiny shards asked for too long a timeout and compared only refusals. The first case of the releases asked for too few locations.
One case expected a grant to wait for shards that were all paused, which hold nothing back. Another's bound on the store's size was too low to tell deleted text from checkpoints, and a smaller case replaced it.
The first run of 58207 also blamed Spur for a ref that the checker confused with one in another case, and its record wasn't kept.

### New promises of the fourteenth

| Promise | Result |
|---|---|
| The promises of matches, pushes and access hold for each ref, across renames, deletions, splits, recoveries and backups | Held, but for the bugs above |
| A query without `ref:` shows no ref, in results, lag or commits | Held |
| A count by ref gives a zero only to what was searched | 17 of 1,429 groups had no commit yet. 8039509b leaves those out |
| A provisional snapshot shows nothing that a later answer would withhold | Held |
| Twins that are given up on early are counted as missing | Held. The time wasn't measured |
| Weights and `spur weigh` change no answer | Held. Where the shards went wasn't checked |
| A fork in a clone's place reaches no reader | Only read |
| Warm replicas, stuttering owners, rehearsed pushes, refs in `spur sync`, and what time tells of private code | Not checked |

### Tests that were changed

The tests that 42a7b6e1 had are as strict as before, with three exceptions. The test of a trickle now expects two runs where it expected one, which is the new policy, and is as exact.
The test of a huge repository's step now rehearses it first, with a quarter of the slack. Half of the seeds of the test of locations from later trees now have refs, so their earlier histories are no longer played.

## The fifteenth check

This one followed deferred refiling, tokens that a search itself identifies, and following code. It ran on six shared cores, and on 16 for its last three sets.
The recorder gained `uses:`, `is:fork`, outlines, definitions, lists by prefix, tokens that change all the time, stuttering processes and floods of searches.

An *eager* build deferred the refiling of any repository with one file for each shard, and its leader could be told to end none. That held a brief state open, and two of the bugs were found in it.
The oracle now lets a huge repository rank by its recent settings. It lets a new reader lack one only while `lag` says so, and a change is unanswered or has said `pending`.
It caught 159 of 164 planted errors. An earlier form let any age of such a lag pass, so the records until then were judged again.

| What was tried | Commits | Seeds | Result |
|---|---|---|---|
| Overlapping faults, partitions, a split from 12 shards to 24, and pushes that were kept pending, all eager | 462329ce, 7433629e, e7354437 | 71001 to 71003, 71006 | Held |
| Overlapping and single faults on two and three shards, where the monorepo is huge by the real threshold | e7354437, 914a1024 | 71004, 71011 | Held |
| 152 damaged objects, and shards that were drained, wiped, rolled back or away past the horizons, all eager | e7354437, 914a1024, 013f5733 | 71005, 71010, 71013 | Held |
| Three recoveries, eager | 914a1024 | 71009 | Held |
| 150 clients that search and 24 that push as fast as they can, under faults | e7354437, 013f5733 | 71007, 71014 | Held. The flood's own answers weren't checked |
| `spur-lab check` under partitions | e7354437 | 71008 | Held |
| 192 shards on 96 processes, whose ranges' owners stuttered, died and were cut off one way | 914a1024 | 71012 | Held. 23 searches ended with `budget` under faults |
| **The last three sets:** partitions with a split, a huge monorepo, pending pushes, recoveries, and `spur-lab check` | 2e7784fc, bb76cea6, 75260dcd | 383871 to 383875, 391751 to 391755, 394721 to 394725 | Held |

These set cases aren't in the totals.

| Case | Result |
|---|---|
| Eleven kinds of change to repositories with refs and pending pushes, held before their refiling across a backup, a recovery, a split, empty disks, old disks and lost locations | The first two bugs below. Every count was right for four callers, and no file or old snapshot showed hidden code |
| 536 definitions, outlines, searches, hints, completions and tool calls, before and after private rivals came, and while those were still filed as readable | The same each time. With a shard down, each definition and outline was the same or said what it lacked |
| Hints and refusals beside 3,000 awkward or costly files that were hidden but still filed as public | The same as without them |
| The first search of eight kinds of token, with `--require-sign-in`, the audit log, a roster and a lease; and a flood that brought a new token each time | Held. Only the flood's user got 429 |
| The time of a search for a name that 20,000 hidden files have | Within 15% of an absent name's, either way, on busy cores. Until they were refiled, a former reader's searches took 5 ms in place of 1.5, which tells their number |
| 300 estimates | One missed its bounds |
| A withdrawn key, a full etcd, two copies on one store, and warming replicas | Held. The key stopped after 299 s |
| 48 large pages, exports, outlines and definitions at once | No shard was missing, and the gateway peaked at 401 MiB |
| `spur sync` of a list with refs, a remote that closes, webhooks, and a fork in a clone's place | Held. No organisation was mirrored |
| Escapes and formulas in the command line's output, and its repeats and redirects | Held. The web page wasn't tried |
| The metrics that the alerts name | Missing shards and backups showed. The two of `SpurUpkeepFails` don't exist before a first failure, so it should take a second one to fire. No alert was run |
| Data of all four releases under kills, three releases' backups, and `test/upgrade -from` d26cf91 | Whole |

No answer had a `damaged` repository, and no run reached the peak's rate.

### New bugs of the fifteenth

- [A recovery waited for ever for a refiling,](bugs/recovery-waited-for-a-refiling.md) so a backup from that moment couldn't be restored. 914a1024 mended it.
- `spur verify` reported false mismatches while a deletion awaited its refiling. The same commit mended that.
- **A list's time told of hidden names.** Once a caller could read more than a few pages of an owner's repositories, the list walked all names in its range, and a prefix or a made-up cursor chose that range.
  Among 3,000 public repositories, a prefix of 2,000 private names took 2.45 ms against 1.22, and one of 40 took 1.28 against 1.19. One name didn't show in 500 tries.
  Since 75260dcd a prefix is looked for only among the caller's repositories, and cursors are signed. All those prefixes then took 5.40 to 5.46 ms. A list with no prefix still passes the hidden names between two readable ones.

**Mistakes of the check itself.** Seeds 71001 and 71002 first failed because the oracle took `is:fork` to narrow a count's refs and the lag. In 71009 the recorder signed in with a token that a recovery had ended.
In 71005 a paused process died of SIGHUP at about the time that the shell which began the run ended. 71013 repeated that run apart from any shell. The first set cases asked for too long a timeout, and compared only refusals.

### Promises that the fifteenth found narrower

| Promise | Now |
|---|---|
| 11 and 51 | Until it is refiled, a huge repository ranks by its old settings, and its new readers wait |
| 23, 37 and 61 | Their known issues are stated as limits: a cursor after a loss, attributes by id in a damaged repository, and refusals on overloaded cores. This check didn't run those cases |

### Tests that changed before the fifteenth

- Four tests that were marked as known bugs now assert what Spur does, as a limit. Three are those above, and the fourth is of repositories in hidden folders.
- `TestCountsAtEveryEpochAroundSmallRehearsedSteps` no longer fails without [its fix](bugs/rehearsed-step-hid-files-from-earlier-searches.md), in any of 150 seeds. The two tests that stage that bug still do.
- The API's test of a huge repository wants a rehearsal on some twin after the first change, where it wanted one on each by the end.
- The test of names against Go's parser reads one package by default, where it read all of `internal/search`.

The other changed tests are as strict as before, or went with the mechanism that they tested.

## The sixteenth check

Two models that wrote no fix checked records of requests, from 8b8fe396 to bc7414a2, with a recorder that shares no code with Spur. Their 13 runs had 215 faults, 110,186 reads and 30,830 writes. None had a lost write, a leak or a mixed commit.

| Promises | At the end |
|---|---|
| V1–V4, V6–V9, V14, V15, V18, V19, V23, V24, V27, V30, V31, V33–V35, V39–V41, V44–V48, V50, V52, V53, V62, V63, V73, V79, V80, V115, V128–V131 | Held, as far as the recorder checks them |
| V17, V25, V26, V29, V32, V70, V72, V82, V85, V100, V111, V118, V158, V160, V162, V163, V171, V188, V190 | Held in part |
| V11 | Broken: a huge repository that turns private keeps its rank for a while |
| V20, V22, V166, V169 | Broken by scripts outside the records: two machines behind one firewall, and a cursor across the upgrade. Both were mended afterwards |
| All others | Not checked in the later runs |

The recorder's oracle was changed for three new rules: a newcomer to the roster waits, a repository may be `not_indexed`, and a folder is absent before its first commit. Three records pass only with that. It then caught 490 of 502 planted errors.
A first version of the change excused public repositories too, and missed two planted errors.

Reading the fixes again found more than the records did. Nine models reported 49 finds in all, many of them made by a fix, and most of those in the rules for pushing and mirroring.
TLS, a real sshd and sign-in through a provider weren't tried.

## The last check

A model that wrote no fix ran the recorder on f0a1c0b5 and then on 72b3a808. The second run had 224 faults and 85,849 reads. No push was lost, no commits were mixed, and nothing unreadable was shown.
In its 51 losses of a zone, none of 18,667 answers lacked a shard, and 5 ran out of time. The store was a mock of S3 and the disks were in memory, so neither Garage nor a loss of power was tried.

That run still failed. Three answers at one moment withheld a huge repository, 0.1 s into a refiling, while bundles were being lost. `lag` listed it, but the oracle knew of no grant that was pending (V39, V51).
The record wasn't kept, and a shorter run was clean. So we don't know whether Spur or the oracle was wrong.

After the last fix, the same recorder and seed ran on faa8a6df, on a quiet machine. That run had 218 faults and 102,084 reads, and its oracle found no broken promise. In its 51 losses of a zone, none of 19,085 answers lacked a shard or ran out of time.

| Promises | What broke them, in scripts outside that run |
|---|---|
| V20, V163 | [A lost zone's gateways in a row](bugs/a-lost-zones-gateways-came-in-a-row.md), now mended. [One cut link](bugs/one-cut-link-leaves-a-replica-behind.md), still open |
| V40, V185 | `wait=true` during a postponed refiling, now mended |
| V17, V50 | A team that is replaced during a postponed refiling, still open. With tight tables, the oracle excuses that |

The oracle caught 535 of 570 planted errors. It is weakest on an `access_lost` that goes unsaid, on MCP, and on a huge repository that is left out. It doesn't judge an export's `refs` during an upgrade.

Three leads weren't followed. In an upgrade, one export's `refs` lacked refs that it had searched. Under five faults at once, nine answers counted too many shards as missing. And a tiny owner's pushes got 413 while others filled the room for files.

Not checked: V10, V12, V42, V43, V56, V61, V64, V66–V68, V71, V76–V78, V82, V86–V97, V99, V101–V107, V109, V110, V112–V114, V116, V117, V120, V121, V133–V135, V140, V141, V143–V145, V147–V157, V161, V164, V165, V167, V168, V170, V172, V176–V184, V186, V187, V189–V192 and V194.

## The first check after 5d20ddae

A model that wrote none of the changes read them for their assumptions, tried those on the real programs, and ran the same recorder with new seeds.
The recorder gained keys for pushes, gateways with zones, cuts between only two zones, a rolling upgrade from 5d20ddae and back, and S3 endpoints that serve an empty bucket, a copy or nothing.
Its 16 runs had 457 faults, 241,726 reads and 57,768 writes, on four shared cores. None had a lost write, a leak, a mixed commit or a gap that went uncounted.

| Commit | Seeds | What was tried | Faults | Reads |
|---|---|---|---|---|
| 5ed25a77 | 810301 to 810304 | Single faults of zones and of gateways, an upgrade, and three recoveries | 106 | 69,462 |
| 7ae09828 | 810311, 810312 | Partitions, and 101 spoilt objects | 82 | 37,241 |
| fb9d9e6d | 810321, 810331, 810341 | Wrong endpoints, 120 shards, and splits with pending pushes | 93 | 44,344 |
| a584dcce | 920401 to 920406 | An upgrade, partitions with wrong endpoints, zones, two recoveries, and 125 spoilt objects | 176 | 90,679 |

| Promise | What broke it |
|---|---|
| V11 | The known issue that a huge repository ranks by its old settings for a while |
| V20, V163 | A cut between only two zones, which was [mended later](bugs/a-cut-between-two-zones-left-a-shard-missing.md): see below. The oracle excuses these gaps, so they were counted apart |
| A recovery waits for every host | [A flag dropped a host](bugs/a-flag-dropped-a-host-from-a-recovery.md). Reading found it, and it is mended |
| Twins have different feeders | With one zone, the twins of 1,992 of 2,000 shards shared a feeder. Reading found it, and 21ba48b4 mended it. Ten pauses of a gateway had cost no search a shard |

**A cut between two zones.** With nine gateways, and one replica on each process, answers lacked a shard in 3 of 10 cuts at a584dcce. With seed 920406 that was 117 answers in 2 of 8 cuts, where 5d20ddae had 131 in 2 of 8.
Two gaps began about 2 s into the cut, and lasted up to 1.1 s. In both, the leader was in a zone that was cut. A process there moves only after 2 s, and the visible epoch waits 1.9 s for it.
The third lasted for the whole cut of 5 s, with the leader in the third zone. An earlier cut had just moved the one reachable replica to a feeder across the link, and it logged no move back. That wasn't traced.

These set cases aren't in the totals.

| Case | Result |
|---|---|
| The manual's recovery on three machines and a real Garage: three deciders at once, killed runs, stale uploads, `--lost`, and that host's return before and after the start | No write was lost. Only two of six kills came before the run's end, both early |
| A seed of 5d20ddae, and that release's recovery after new uploads, on a folder | No write was lost |
| A push token's guesses in eight kinds of header at three kinds of push, and by a stalled upload | Right and wrong guesses got the same answer |
| About 780 searches and counts of 1,850 real files, by three callers, on 5d20ddae and on this release before the finish, forwards and back; and over 40 cursors across all of that and the finish | All were equal, at 5ed25a77 and at a584dcce |
| One history of 31,000 mostly private files, with changes of access, renames, refs, a split, old snapshots, and requests that were cut short meanwhile | All 980 answers equalled 5d20ddae's, at 7ae09828 and at fb9d9e6d. This aimed at kept masks and narrowed reader lists |
| The same with 116,000 files, whose locations are read from disk: once while one replica's runs were spoilt 65 times, and once from 5d20ddae's data | All 700 answers were equal each time, at 7ae09828, and no process panicked |
| Nine processes and nine gateways: two cuts, four losses of a zone, and an election | No answer lacked a shard. On 5d20ddae three did, and in a mixed cluster ten |
| All gateways hang, and others start | 38 answers lacked shards, until 4.7 s. On 5d20ddae 110 did, until 8.2 s |

**Left as it is.** In an upgrade, a retry can get 409: a gateway of 5d20ddae refuses its key, and the client's next try reaches a new gateway without it. That was only read.
A catalog that started while one of three endpoints served an empty bucket refused to start, and started at its next try.

**Mistakes of the check itself.** The oracle took a 404 for the root of a repository, at a snapshot from before its first commit, for a fault. The API promises just that, so the oracle was changed, and two records were judged again.
It also blamed a cluster of one zone for having both replicas there. The first comparison of histories asked for too long a timeout, as two earlier checks had.

**Changed tests.** Those of the recovery, the feeders, the push key, the definitions and the model's hints are as strict as before, and so is the checker's excuse for a 409 across a recovery.
The marked test of a host that missed a recovery had lost its write, and has it again. Two are weaker by design: an affordable page is now refused up to once in 100 tries in its test, where each shard had to read a third of the limit,
and no test bounds the size of a run's tables with long paths. The refactors' tests were only compared by their counts of assertions.

Not checked: `--keep` on real machines, a guess at a damaged repository on real processes, the load that the ring saves, waits of a push, `internal/sync`, a real limit on memory, a slow disk, a jump of the clock, and all that the last check left out.
