"""Sums up the output of spur-bounds, taking its replicas together as one shard: report.py FILE."""
import collections, json, sys

NOTHING, TIERS, LAST_DEFINITION, OTHER = 2**32 - 1, 48, 7, 12
# A shard whose bound is exact is searched if it holds one of the page's hits, or one before a sample's cut-off.
CHOSEN, SELF = 80 / 2000, 6 / 36

queries, beaten, checks = collections.defaultdict(list), [], 0
for line in open(sys.argv[1]):
    row = json.loads(line)
    queries[row["Mix"], row["Number"]].append(row)
    checks += row["Best"] != NOTHING
    if row["Best"] < min(row["Public"], row["Private"]):
        beaten.append(row)
print(len(beaten), "of", checks, "best hits beat their bounds")
for row in beaten[:20]:
    print(row)


def searched(bound, best, floor, always_fills):
    """The page is full of hits as good as this shard's best, or, at the better end, of definitions."""
    if bound == NOTHING:
        return 0
    if bound == best or always_fills and (bound >> 8) // TIERS > LAST_DEFINITION:
        return floor
    return 1


groups = collections.defaultdict(list)
for (mix, _), rows in queries.items():
    if len(rows) < 4:
        continue
    public = min(r["Public"] for r in rows)
    bound, best = min(public, *(r["Private"] for r in rows)), min(r["Best"] for r in rows)
    q = dict(public=public, bound=bound, best=best, cpu=sum(r["Search"] for r in rows))
    groups[mix, "ALL"].append(q)
    groups[mix, rows[0]["Class"]].append(q)
print("mix class n | hit nothing nothing-if-public-only exact-of-hits | gateway chooses: better worse | shard decides: better worse | the same by CPU")
for (mix, name), group in sorted(groups.items()):
    share = lambda f, weight=lambda q: 1: 100 * sum(f(q) * weight(q) for q in group) / max(1, sum(map(weight, group)))
    figures = [share(lambda q: q["best"] != NOTHING), share(lambda q: q["bound"] == NOTHING), share(lambda q: q["public"] == NOTHING),
               share(lambda q: q["bound"] == q["best"], lambda q: q["best"] != NOTHING)]
    for weight in (lambda q: 1, lambda q: q["cpu"]):
        figures += [share(lambda q: searched(q["bound"], q["best"], floor, fills), weight) for floor in (CHOSEN, SELF) for fills in (True, False)]
    print(f"{mix:9}{name:14}{len(group):5}", *(f"{x:4.0f}" for x in figures))
rows = [r for group in queries.values() for r in group]
for field in "Hashing", "PublicProbe", "PrivateProbe", "Search", "Lists":
    values = sorted(r[field] for r in rows)
    print(field, "p50", values[len(values) // 2], "mean", sum(values) // len(values), "p99", values[len(values) * 99 // 100])
