#!/usr/bin/env python3
"""Print, as Markdown, where a measuring cluster's time went in each phase.

usage: times.py FOLDER PACKED...      (unpacks the files of the step `collect` into FOLDER; spur-lab must be on PATH)

A phase's limit is its time if the busiest role's work were spread evenly over that role's cores, with no waiting and
nothing spent outside our processes. It is the limit of these hosts for this code, and not for the best code possible.
"""
import bisect
import collections
import csv
import math
import re
import statistics
import subprocess
import sys
from pathlib import Path

TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ROLES = ("lab", "importer", "gateway", "control", "store", "shard")
# The phases that have an end of their own. All others play traffic for a time.
BULK = ("import", "age", "merges")
# A host has finished a bulk phase once our processes have used this share of all that they use in it.
FINISHED = 0.99


class Host:
    def __init__(self, folder: Path) -> None:
        self.folder, self.name = folder, folder.name
        self.role, self.zone, cores, self.processor = (folder / "host").read_text().strip().split(" ", 3)
        self.cores = int(cores)
        with open(folder / "samples.csv") as file:
            self.rows = [{k: int(v) for k, v in row.items()} for row in csv.DictReader(file) if all(row.values())]
        self.times = [row["time"] for row in self.rows]

    def between(self, begin: int, end: int) -> list[dict[str, int]]:
        return self.rows[bisect.bisect_left(self.times, begin):bisect.bisect_right(self.times, end)]

    def used(self, begin: int, end: int) -> dict[str, float]:
        rows = self.between(begin, end)
        used = {k: rows[-1][k] - rows[0][k] for k in rows[0]}
        return used | {"all": max(1, sum(used[k] for k in TICKS))}

    def finished(self, begin: int, end: int) -> int:
        rows = self.between(begin, end)
        enough = rows[0]["ours"] + FINISHED * (rows[-1]["ours"] - rows[0]["ours"])
        return next(row["time"] for row in rows if row["ours"] >= enough) - begin

    def jobs(self) -> list[list[str]]:
        path = self.folder / "jobs"
        return [line.split() for line in path.read_text().splitlines()] if path.exists() else []

    def counted(self, begin: int, end: int) -> collections.Counter[str]:
        """Return what the counters of its processes gained, between their readings nearest to two times."""
        readings = collections.defaultdict(dict)
        for path in (self.folder / "metrics").glob("*.txt"):
            at, process = path.stem.split("-", 1)
            readings[process][int(at)] = path
        gained: collections.Counter[str] = collections.Counter()
        for paths in readings.values():
            before, after = (metrics(paths[min(paths, key=lambda at: abs(at - time))]) for time in (begin, end))
            gained.update({name: max(0, value - before.get(name, 0)) for name, value in after.items()})
        return gained


def metrics(path: Path) -> dict[str, float]:
    pairs = (line.rsplit(" ", 1) for line in path.read_text().splitlines() if "_bucket{" not in line)
    return {pair[0]: float(pair[1]) for pair in pairs if len(pair) == 2}


def quantile(values: list[float], q: float) -> float:
    return sorted(values)[math.ceil(q * len(values)) - 1]


def table(header: str, rows: list[list[object]]) -> None:
    print(f"\n| {header} |\n{'|---' * (header.count('|') + 1)}|")
    for row in rows:
        print("|", " | ".join(f"{cell:.3g}" if isinstance(cell, float) and cell < 1000 else f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def block(text: str) -> None:
    print("\n" + "".join(f"    {line}\n" for line in text.splitlines()), end="")


def lab(*arguments: object) -> str:
    return subprocess.run(["spur-lab", *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def phases(hosts: list[Host]) -> dict[str, tuple[int, int]]:
    spans: dict[str, tuple[int, int]] = {}
    for host in hosts:
        for name, begin, end, _ in host.jobs():
            if re.search(r"^(ready|tokens|restore)$|-(stages|writes|check)$", name):
                continue
            started = re.search(r"starting at Unix time (\d+)", (host.folder / f"{name}.txt").read_text())
            first = int(started[1] if started else begin)
            known = spans.get(name, (first, int(end)))
            spans[name] = min(known[0], first), max(known[1], int(end))
    return dict(sorted(spans.items(), key=lambda item: item[1]))


def shares(role: str, hosts: list[Host], begin: int, end: int) -> list[object]:
    used = [host.used(begin, end) for host in hosts]
    total = {k: sum(u[k] for u in used) for k in used[0]}
    seconds = max(1, total["time"])
    busy = [100 * (1 - (u["idle"] + u["iowait"]) / u["all"]) for u in used]
    working = total["all"] - total["idle"] - total["iowait"] - total["steal"]
    parts = (total["ours"], max(0, working - total["ours"]), total["iowait"], total["steal"], total["idle"])
    rows = [row for host in hosts for row in host.between(begin, end)]
    return [role, len(hosts), *(f"{100 * part / total['all']:.0f}%" for part in parts), f"{statistics.median(busy):.0f}%; {max(busy):.0f}%",
            total["sent_kb"] / 1e3 / seconds, total["reads"] / seconds, total["written_kb"] / 1e3 / seconds,
            min(row["available_mb"] for row in rows), min(row["disk_free_mb"] for row in rows)]


def compare(host: Host, others: list[Host], begin: int, end: int) -> list[object]:
    """Say how a host differed from its role's median. More time for the same bytes is a slower machine."""
    used, all_used = host.used(begin, end), [other.used(begin, end) for other in others]
    ratios = (used[k] / max(1, statistics.median(u[k] for u in all_used)) for k in ("ours", "received_kb", "written_kb"))
    troubles = sum(len(re.findall(r"level=ERROR|panic:", log.read_text(errors="replace"))) for log in host.folder.glob("*.log*"))
    return [host.name, host.role, *ratios, *(f"{100 * used[k] / used['all']:.0f}%" for k in ("steal", "iowait", "idle")), troubles, host.processor]


def print_waits(by_role: dict[str, list[Host]], begin: int, end: int) -> None:
    gateways = sum((host.counted(begin, end) for host in by_role.get("gateway", []) + by_role.get("importer", [])), collections.Counter())
    pushes = gateways['spur_push_stage_seconds_count{stage="accept"}']
    if pushes:
        stages = {name.split('"')[1]: value for name, value in gateways.items() if name.startswith("spur_push_stage_seconds_sum")}
        print(f"\nThe mean of {pushes:.0f} pushes waited, in ms:", ", ".join(f"{stage} {1000 * value / pushes:.0f}" for stage, value in stages.items()) + ".")
    held = {name.split('"')[1]: value for name, value in gateways.items() if name.startswith("spur_push_line_held_seconds_total")}
    if held:
        print("The gateways' lines of pushes were held, in seconds in all, for:", ", ".join(f"{cause} {value:.0f}" for cause, value in held.items()) + ".")
    shards = sum((host.counted(begin, end) for host in by_role.get("shard", [])), collections.Counter())
    calls = shards["spur_calls_served_total"]
    if calls:
        print(f"For each of {calls:.0f} calls, shard processes used {1000 * shards['process_cpu_seconds_total'] / calls:.2f} ms of CPU, with their upkeep,",
              f"and made {shards['spur_shard_disk_reads_total'] / calls:.1f} reads.")


def print_requests(name: str, hosts: list[Host]) -> None:
    samples = [path for host in hosts for path in host.folder.glob(f"{name}/samples-*.csv")]
    timings = [path for host in hosts for path in host.folder.glob(f"{name}.json")]
    if samples:
        block(lab("report", *samples))
    if timings:
        block(lab("shard", "project", *timings))
    for host in hosts:
        for other in [f"{name}-stages", f"{name}-check"] + ["restore"] * (name == "lost-disk"):
            path = host.folder / f"{other}.txt"
            if path.exists():
                block(path.read_text())


def print_phase(name: str, begin: int, end: int, everyone: list[Host]) -> None:
    print(f"\n## {name}: {end - begin} s, from Unix time {begin}")
    hosts = [host for host in everyone if len(host.between(begin, end)) > 1]
    by_role = {role: members for role in ROLES if (members := [host for host in hosts if host.role == role])}
    if not by_role:
        return
    limits = {role: sum(h.used(begin, end)["ours"] for h in members) / 100 / sum(h.cores for h in members) for role, members in by_role.items()}
    busiest = max(limits, key=limits.__getitem__)
    until = dict.fromkeys(by_role, end)
    if name in BULK:
        print(f"\nThe limit is {limits[busiest]:.0f} s, set by the role {busiest}. It took {(end - begin) / max(1, limits[busiest]):.2f} times that.")
        rank = {host: host.finished(begin, end) for host in hosts}
        marks = {role: [quantile([rank[host] for host in members], q) for q in (0.5, 0.9, 1)] for role, members in by_role.items()}
        table("Role | Its limit, s | Half had finished | 90% | The last | The long tail", [[role, limits[role], *m, m[2] - m[1]] for role, m in marks.items()])
        until = {role: begin + max(2, m[1]) for role, m in marks.items()}
        print("\nUntil 90% had finished:")
    else:
        print(f"\nThe role {busiest} was the busiest. Its cores would be full at {(end - begin) / max(1, limits[busiest]):.1f} times this traffic.")
        print_requests(name, everyone)
        rank = {host: -round(1000 * host.used(begin, end)["idle"] / host.used(begin, end)["all"]) for host in hosts}
    table("Role | Hosts | Computing | Other work, such as sending | On disk | Taken by other tenants | Waiting | Busy: median; most | "
          "Sent, MB/s a host | Reads/s | Written, MB/s | Least free memory, MB | Least free disk, MB",
          [shares(role, [h for h in members if h.between(begin, until[role])] or members, begin, until[role]) for role, members in by_role.items()])
    print_waits(by_role, begin, end)
    last = [(host, members) for members in by_role.values() for host in sorted(members, key=rank.__getitem__)[-1 - len(members) // 32:]]
    table(f"The {'last' if name in BULK else 'busiest'} | Role | CPU, over its role's median | Bytes received | Bytes written | Taken by other tenants | On disk | Waiting | "
          "Errors in its logs | Processor", [compare(host, members, begin, end) for host, members in last])


def print_floors(hosts: list[Host]) -> None:
    """A search waits for every gateway's range, so a round of the floor is the slowest of one round from each."""
    rounds = collections.defaultdict(list)
    for path in (path for host in hosts for path in host.folder.glob("*.floor")):
        rounds[path.stem].append([float(wait) for wait in re.findall(r"^[\d.]+$", path.read_text(), re.MULTILINE)])
    slowest = {name: [max(waits) for waits in zip(*of_gateways)] for name, of_gateways in sorted(rounds.items())}
    if slowest:
        table("The floor | Rounds | p50, ms | p99", [[name, len(waits), quantile(waits, 0.5), quantile(waits, 0.99)] for name, waits in slowest.items() if waits])


def main(folder: str, *packed: str) -> None:
    Path(folder).mkdir(exist_ok=True)
    for name in packed:
        subprocess.run(["tar", "-C", folder, "-xf", name], check=True)
    hosts = [Host(path.parent) for path in sorted(Path(folder).glob("*/host"))]
    print(f"# Where the time went\n\n{len(hosts)} hosts had {sum(host.cores for host in hosts)} cores.")
    print_floors(hosts)
    for name, (begin, end) in phases(hosts).items():
        print_phase(name, begin, end, hosts)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(*sys.argv[1:])
