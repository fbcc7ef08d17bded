#!/usr/bin/env python3
"""Append a row of this Linux host's counters to a CSV file each second, until it is ended.

usage: sample.py DISK FILE      (DISK is a folder on the disk whose room is to be watched)

Times of the processor are in ticks of 10 ms. `ours` is that of the processes of Spur, spur-lab and Garage, and
`queued_ms` is how long some task has waited for a core, where the kernel says so.
"""
import glob
import os
import sys
import time

COLUMNS = ("time,user,nice,system,idle,iowait,irq,softirq,steal,ours,resident_mb,queued_ms,reads,read_kb,writes,written_kb,disk_busy_ms,"
           "received_kb,received_packets,sent_kb,sent_packets,available_mb,disk_free_mb")
PROGRAMS = ("spur", "spur-lab", "garage")
# Looking through all processes takes milliseconds, which a search on a host of one core would notice.
FIND_EVERY = 5


def read(path: str) -> str:
    """Return nothing for a file that has gone with its process, or that this kernel lacks."""
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def sums(rows: list[list[str]], *columns: int) -> list[int]:
    return [sum(int(row[column]) for row in rows) for column in columns]


class Programs:
    """Adds up the time of our processes, with that of those that have ended."""

    def __init__(self) -> None:
        self.ticks: dict[str, int] = {}
        self.running: list[str] = []

    def find(self) -> None:
        self.running = [os.path.dirname(path) for path in glob.glob("/proc/[0-9]*/comm") if read(path).strip() in PROGRAMS]

    def sample(self) -> list[int]:
        pages = 0
        for process in self.running:
            fields = read(process + "/stat").rpartition(")")[2].split()
            if fields:
                self.ticks[process] = int(fields[11]) + int(fields[12])
                pages += int(fields[21])
        return [sum(self.ticks.values()), pages * os.sysconf("SC_PAGE_SIZE") >> 20]


def disks() -> list[int]:
    rows = [read(os.path.dirname(device) + "/stat").split() for device in glob.glob("/sys/block/*/device")]
    reads, read_sectors, writes, written_sectors, busy_ms = sums(rows, 0, 2, 4, 6, 9)
    return [reads, read_sectors // 2, writes, written_sectors // 2, busy_ms]


def network() -> list[int]:
    """Count real devices only, since a tunnel's packets pass through one of those too."""
    rows = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]]
    real = [row for row in rows if os.path.exists(f"/sys/class/net/{row[0]}/device")]
    received, received_packets, sent, sent_packets = sums(real or rows, 1, 2, 9, 10)
    return [received >> 10, received_packets, sent >> 10, sent_packets]


def row(programs: Programs, disk: str) -> list[int]:
    processor = [int(field) for field in read("/proc/stat").split()[1:9]]
    queued = read("/proc/pressure/cpu").partition("total=")[2].split()
    available = int(read("/proc/meminfo").partition("MemAvailable:")[2].split()[0])
    room = os.statvfs(disk)
    return [int(time.time()), *processor, *programs.sample(), int(queued[0]) // 1000 if queued else 0,
            *disks(), *network(), available >> 10, room.f_bavail * room.f_frsize >> 20]


def main(disk: str, name: str) -> None:
    programs = Programs()
    with open(name, "a", buffering=1) as out:
        if out.tell() == 0:
            print(COLUMNS, file=out)
        while True:
            programs.find()
            for _ in range(FIND_EVERY):
                print(*row(programs, disk), sep=",", file=out)
                time.sleep(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
