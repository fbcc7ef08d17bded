# What people type

**Problem.** A bare name found its definition. But people type `Cart.total`, `skip list` or a line from a log, and of 71 searches typed that way only 37 had their
target in the first three. Rewritten by a rule, nearly all did. So the index had what was needed, and what a query matches didn't have to change.
[The figures](../docs/performance/ranking.md#what-people-type) are from fifteen repositories that were brought after the rules were made.

## Who owns a definition

| Option | Against it |
|---|---|
| The owner as a second term: `symbol:total Cart` | It matches every `total` in a file that mentions `Cart`, and can't choose the line |
| Store each definition's owner | Indexing would read every token, where it now skips the bodies of functions. A module's name depends on the path, which a blob doesn't have |
| **The second term to narrow, and a walk of the file's scopes to decide** | It reads the whole of each file that has both names |

Only the last was built. The parser adds the second term itself, so covers, audits and counts needed no change. The walk takes the stored definitions as its
input, and so reuses every rule about what a type is. The owner is the innermost type, and not any scope: otherwise `cart.py` would make each of its classes' methods a `Cart.total`.

## Types before constants

Splitting a class by kind without a list would make a page read every file that defines `name` as a constant, to prove that none defines it as a function. One
more posting for each major definition cost 0.2% of the index (279.2 to 279.8 MB). It was feared that a function in a test would now push aside a constant in source.
On the held-out set the MRR of common names rose, from 0.913 to 0.938.

Four classes of definitions could mean four passes. One gathers all four where few files define the name, which is nearly always.

New definitions and that list need the text indexed again. Meanwhile replicas differ, so results go by tier alone until one logged epoch, as in the last upgrade. `symbol:` keeps working this time.

## A message's value

A number, a path or a quoted string can be recognized. `alice` can't, and the gateway may not search again to find out.

| Option | Against it |
|---|---|
| Suggest nothing | A third of the drawn values for `%s` are plain words |
| `"first half" OR "second half"` | Half of a short message is a common phrase |
| **A regex with a choice for each word that may be the value** | It is ugly. Words such as `not` and `failed` are left out, to keep it short |

At first it was offered only for an empty answer, and found 42% of plain words, since some large file usually has all of a sentence's words. The first hit's class says
whether any file has the phrase, at no cost. With that, it found 88% on the same repositories.

## What it cost: a wrong guess

The joined name and the phrase are rarer than their words, so a page of several words was expected to get cheaper. **It got dearer.** Those classes seldom fill a page,
so the old ones still run. And the best lines can't be known without reading every block that has enough of the words, where the first ten took a block or two.

| A shard's CPU for a page, ms | Before (441eb1f) | After (3ddf80d) | |
|---|---|---|---|
| 189 ordinary queries | 0.60 (0.56 to 0.67) | 0.65 (0.56 to 0.69) | +8% |
| 75 types' names as words | 6.3 | 8.9 | +42% |
| 75 pairs of words from one file | 3.6 | 6.0 | +65% |
| 100 sentences | 11.2 | 19.9 | +78% |

These are medians of seven alternating runs on 361 MB in one shard, at a load average of 16 to 20. Choosing lines was 47% of a sentence's profile. 8fe1916 then spared files with one path the
walks through their locations, and stopped scoring a block once no line could win. That left choosing lines at 39%. The machine was too busy afterwards for times worth keeping.

### Getting some of it back

`BenchmarkSeveralWords` made this repeatable, with 200 queries of each kind and a page of 50. It showed more than the first figures had. Counting calls told more than profiles did.
A sentence's page read 1,265 blocks for 31 hits, and scored 733 of them. A name's page worked out 504 files' bounds for 40 hits, and 30% of its reads were of a block that it had just had.

| A page against 8a4a678, the median of three runs | Before ed0d0ce | After 710a497 |
|---|---|---|
| Names as words | +68% | +12% |
| Pairs of words | +96% | +41% |
| Sentences | +129% | +37% |

| Kept | Why it helps |
|---|---|
| A sieve for lines (`match.Sieve`) | Common words are on most lines, and seldom several on one. One vector pass for each term marks its bytes, an addition carries each mark to its newline, and only lines with enough marks are scored |
| A sentence's plain words are no names | What defines `open` or `file` was never wanted. It cost six passes, and those definitions took the places of the message's own line: on 10.8 GB, 96.5% became 98.8% (by two seeds) |
| Bounds for a whole file at once, and each chosen line searched alone | They replace binary searches for each block, and walks through the matches between chosen lines |
| Sixteen blocks stay decoded | Charges still go by reads, so no plan changes them |
| A later pass skips files that an earlier one has queued | |

These were tried for a few minutes each, and not committed:

| Option | Result |
|---|---|
| The phrase's plan also asks for the grams across each space | No change. Its false candidates have those too |
| A file without the phrase gets its next bounds only when the scan comes to them | Pairs +5%, since most pages do come to them |
| An audit tries each term on the block that it has already, longest term first | No change |
| The cover intersects more terms, though more paths must then be tested | +1 to +15% |
| Many matches by path aren't gathered first | Pairs −9%. But later passes then lose the cover's intersection, which may cost far more on 10 GB, and that wasn't measured |

**The goal is still missed, and follows from two promises.** The lines with the most terms can't be known without reading each block that has enough of the words, which is half of a sentence's
profile and a fifth of the others'. And the phrase goes before definitions, so a pair of common words reads about 76 blocks to look for it before any later class can begin. Giving up the
first promise would, by those profiles, meet the goal for names and sentences but not for pairs. Reading the most promising blocks first might save a tenth more. Neither was built.

Alternating runs on a shared machine drifted by 20%. Versions that share one core at the same time agree within 1 or 2%, which is how the options above were compared.

## What the held-out sets showed

The first had twelve repositories. Its first run found 82.9% of qualified names, and 12% of Ruby's frames. The rule for those wanted a file that ends in `.rb`, and one repository has thousands of methods in `.rbi` files.
That rule was mended, so a second set was brought. It met all four goals at its first run, beside 10 GB of other code. Two more rules came from its misses: `join condition` finds Python's
`_JoinCondition`, and a C# method that names its interface still belongs to its class.

**The benchmark passed while the page failed.** It asks for three lines, and the server picks the best three. The page asked for ten and showed the first three of those, so a message's own line was
often hidden. Only a screenshot showed it. The page now asks for three. The price is that more of its "more lines" buttons need a request.

## Real pastes

The benchmark's messages have one value each. Of 55 searches that a model typed as a developer would, on ten real repositories, the worst were real errors, such as
`Error: No available formula with the name "foo".` They are put together from several strings, so a regex of the whole finds nothing.

| Option | Against it |
|---|---|
| Suggest one clause | In `foo_init: cannot allocate %d pages`, the prefix is what tells this message from a hundred others |
| A choice of clauses in one regex | `no such file or directory` drowns the rest, since rank can't prefer one choice |
| The suggestion's own empty answer suggests the next | By then the message is a regex, and people's own regexes would be rewritten too |
| **A fallback in the first answer: the first clause of three words** | One more field, and one more search where the first finds nothing |

Only the last was built. Logs with fields, `file:line` and names in use such as `new Cart()` got sure suggestions too. And the phrase had made `func NewHead` find `func NewHeadReader` first,
so after a keyword it must end with the name. Misspelt names are still missed.

### Prefixes and layers

The first clause was the wrong guess for an error that wraps others: the line that made it is the innermost, unless that is the operating system's, and those texts are few enough to list.
A message of three or more parts now suggests its innermost layer, and falls back to the others. One of two parts may be a single string, so it is still tried whole first.
Runtimes' prefixes are cut off as a log's are. And a manual or a test that quotes the whole message no longer silences the suggestion: the first hit's key tells its role.

Errors were generated from the strings in each repository's source, with values filled in and random outer layers. A case counts if its own line is in the first five files, directly or by the sure suggestion or its fallback, among 13 repositories.

| Pasted | Tuned on caddy, flask and netty: before | After | Held out, restic, cli/cli, scrapy and celery: before | After |
|---|---|---|---|---|
| `Error: ` and a message of Go | 46 of 60 | 60 | 99 of 120 | 111 |
| The same in two layers | 11 | 56 | 12 | 107 |
| In three | 1 | 59 | 2 | 95 |
| A layer over `no such file or directory` | 43 | 56 | 88 | 102 |
| An exception of Python or Java | 14 of 78 | 76 | 90 | 117 |

A message with `path: ` or `user: ` in it is still refused, as seven of the 600 were. If it has a prefix, the refusal suggests its layers.

## Blaming binary files

One binary file in scope made every empty answer blame it, and at any size there is one. Their text isn't stored, so nothing can tell whether they hold the word.
Their share of the scope stands in for that. It is counted only for a `repo:`, `org:` or `path:`, whose lists bound the work.

## The cost at fb61463

The joined name, the phrase and the best lines were to add at most 5% to an ordinary page, and nothing to one of several words. **Several words miss that.**

| One shard's CPU, against 8a4a678 | A page of 50 files, 10 lines each: ms then | Change in each run | The first 3 files without lines: ms then | Change in each run |
|---|---|---|---|---|
| 189 ordinary queries | 0.27 | −3%, −3%, −3% | 0.11 | −17%, −16%, −15% |
| 200 types' names as words | 2.6 | **+12%, +51%, +10%** | 0.52 | −25%, +2%, −36% |
| 200 pairs of words from one file | 1.4 | **+37%, +95%, +41%** | 0.19 | **+109%, +182%, +140%** |
| 200 sentences | 4.3 | **+37%, +64%, +37%** | 1.37 | −63%, −54%, −55% |

A page's lines are chosen once, however many shards there are. Each of many shards does about what the last two columns show.
Against 441eb1f, the commit before these features, an ordinary page takes 5.0 to 5.4% more. [The section above](#what-it-cost-a-wrong-guess) says where the time goes.

This is fb61463, on one core of a shared 32-vCPU AMD EPYC VM, at a load average of 7 to 31. For several words the versions took turns. For ordinary queries they shared the core at once, which
meets the same noise. The shard holds 207 MB: celery/celery, curl/curl, eslint/eslint, facebook/rocksdb, Homebrew/brew, nestjs/nest, netty/netty, prometheus/prometheus, typeorm/typeorm and webpack/webpack.
For an older commit, copy `bench_words_linux_test.go` into its tree.

    go test ./internal/index/shard -run - -bench SeveralWords -benchtime 5x -source REPOS -dir DIR

## Pages, shards and replicas agree

The single shard of the fresh set was filled by 8a4a678, and then upgraded itself.
For 100 queries of several words, ten pages of 7 files were the same as one of 70, with the same lines. That held on 10.8 GB, on the upgraded shard,
and on 64 shards with each replica alone. The last three gave the same answers.
