# Counts

## The problem

Someone who plans a migration asks how many files there are, and where. The page answered from its loaded results: a filter
showed 9 where there were 101, and the heading said 133 files where the export had 156, because identical files are one result.
An export gives the truth, at the cost of reading and sending every match.

## What is counted

Locations, as an export lists them. Distinct contents would be cheaper, but a vendored file in 500 repositories is 500 places to fix.

## What is sampled

| Option | Outcome |
|---|---|
| A few shards, since each is a fair sample of blobs | Not used. All copies of a blob are in one shard, so they aren't a fair sample of locations. Where one file has 60,000 of 64,000 matches, the estimate is about 4,000 or far too large, and the spread among the sampled shards gives no warning |
| Blobs, in every shard | Not used, for the same reason |
| Each location by itself, in every shard | Chosen. Hits are binomial whatever the duplication, so the bounds need no assumption about the data. The sampler draws the gap to its next pick, so skipped locations cost nothing |

Only the last was measured; the case against the others is the arithmetic above. `TestAnEstimateHoldsThoughOneFileHasMostCopies` stages it.
The price is that every count calls every shard in scope. A trial on a few shards only chooses the rate.

The rate, and whether a count is exact, follow from the work charged for readable files, and not from time taken. Otherwise `exact: false` would tell a caller
that hidden code holds their term. An estimate lists no group with under 10 hits: among thousands of small repositories, the top of the list would be luck.

## What it reaches

The aim was 9 estimates of 10 within 15%, in under 100 ms, on 2,000 shards. With a timeout of 100 ms, 203 of 219 were, with a median error
of 2% ([figures](../docs/performance/counts.md)). That is a thin margin, on few distinct queries. A first try on a third of the data had 13 of 15.
A sample needs about 300 hits for 15%, which a regex with few matches and no trigram can't get in its budget. The bounds then widen: they held for 217 of 219.

At this size 96% of counts were simply exact, in a few milliseconds. The estimate's own test began to fail because its 333 MB could be counted
exactly within the first sample's budget. It now has twice the text.

## The page and the checker

The page shows results first and asks for totals afterwards, by repository and by language, with half a second each. It asks for none
when the page holds every match and no copies. A count that lacks shards is dropped, since the heading would present it as the total.

The checker counts after each export. A count names no commit, so each repository's number must fit some commit that it may be at. That
catches a number between two commits. It can't judge an estimate's numbers, only the names in it.

## Links, and a user's repositories

A repository's `source` already names its remote, but it may be a local path, so only the admin sees it. Links are a setting of their own: a pattern,
which fits any host, and which the server only checks to be `http` or `https` without a login. A page carries each pattern once, and not a link for each line.
The clients guess the pattern from the git remote. A wrong guess costs a dead link, so they replace a pattern only when the source changes, or when the host's listing makes it certain.

Filtering all repositories by access would cost 40 million rows for a user who reads ten. The list walks the catalog's table of repositories by
reader list instead: the caller's lists, then the public ones. The price is that the whole list isn't in the order of names.

## CSV

The clients write CSV from the export's lines; the server doesn't. CSV has no place for a closing line, so a download that was cut off would look
whole. The cost is one short writer in Go and one in JavaScript. Quotes don't stop a spreadsheet from running `=…` or turning the commit `1e5` into a number, so such cells get an apostrophe.

## Commands at b9e9777

The cluster is that of [the manual](../docs/performance/counts.md).

### A migration

Three runs of each command, on that cluster and on one with `--repos 1200`, on the same shared machine.

| | 1,200 repositories | 12,000 |
|---|---|---|
| Matching files | 6,194 | 43,749 |
| `spur count --by repo -w errors.New` | 0.09 to 0.11 s | 0.10 to 0.14 s |
| `spur export --csv -w errors.New` | 0.24 to 0.25 s, for 23,749 rows | 0.76 to 0.84 s, for 154,461 rows |

### A user's repositories

As the user `u7`, on 8 shards, with `corpus load --mean-files 3`, on the same machine at a load average of about 150.

| | 1,200 repositories | 12,000 |
|---|---|---|
| `GET readable?limit=100` | 2.2 to 2.8 ms | 2.5 to 4.7 ms |
| `spur repo list` | 0.07 to 0.10 s, for 1,063 | 0.38 to 0.60 s, for 10,590 |
