"""Prints, as JSON, where rust-analyzer finds the definition of each name in a folder of crates.

    python3 oracle_rust.py FOLDER RUST_ANALYZER SOURCE_OF_THE_STANDARD_LIBRARY
"""
import json
import os
import pathlib
import re
import subprocess
import sys
import tomllib

root, analyzer, library = pathlib.Path(sys.argv[1]).resolve(), sys.argv[2], sys.argv[3]


def describe_crates():
    """Leaves out the dependencies that the folder lacks, so that nothing is downloaded."""
    packages = []
    for path in sorted(root.rglob("Cargo.toml")):
        manifest = tomllib.loads(path.read_text())
        if "package" in manifest and (path.parent / "src/lib.rs").exists():
            packages.append((manifest, path.parent / "src/lib.rs"))
    names = [manifest["package"]["name"] for manifest, _ in packages]
    return [{
        "root_module": str(module),
        "edition": "2021",
        "deps": [{"crate": names.index(name), "name": name.replace("-", "_")} for name in manifest.get("dependencies", {}) if name in names],
        "cfg": ["test", "unix"] + [f'feature="{name}"' for name in manifest.get("features", {})],
    } for manifest, module in packages]


project = root / "rust-project.json"
project.write_text(json.dumps({"sysroot_src": library, "crates": describe_crates()}))
index = subprocess.run([analyzer, "lsif", str(root)], env=os.environ | {"CARGO_NET_OFFLINE": "true"}, stdout=subprocess.PIPE, check=True).stdout
project.unlink()

vertices, file_of, edges = {}, {}, {"next": {}, "textDocument/definition": {}, "item": {}}
for entry in map(json.loads, index.splitlines()):
    if entry["type"] == "vertex":
        vertices[entry["id"]] = entry
    elif entry["label"] == "contains":
        file_of.update(dict.fromkeys(entry["inVs"], pathlib.Path(vertices[entry["outV"]]["uri"].removeprefix("file://"))))
    elif entry["label"] in edges:
        edges[entry["label"]][entry["outV"]] = entry.get("inV") or entry["inVs"][0]

lines = {path: path.read_text().split("\n") for path in set(file_of.values()) if path.is_relative_to(root)}
clicks = []
for use, path in file_of.items():
    start, end = vertices[use]["start"], vertices[use]["end"]
    if path not in lines:
        continue
    line = lines[path][start["line"]]
    name = line[start["character"]:end["character"]]
    definition = edges["item"].get(edges["textDocument/definition"].get(edges["next"].get(use)))
    if not line.isascii() or not name.isidentifier() or name in ("self", "Self", "crate", "super") or definition == use:
        continue
    may_be_shorthand = re.search(r"(^|[{,])\s*(ref )?(mut )?$", line[:start["character"]]) and re.match(r",| ?}|$", line[end["character"]:])
    if may_be_shorthand:  # The a of Cart { a } is a field and a variable at once.
        continue
    truth = []
    if file_of.get(definition) in lines:
        truth = [f"{file_of[definition].relative_to(root)}:{vertices[definition]['start']['line'] + 1}"]
    clicks.append({"Path": str(path.relative_to(root)), "Line": start["line"] + 1, "Offset": start["character"],
                   "Kind": "name" if truth else "library", "Truth": truth})
json.dump(clicks, sys.stdout)
