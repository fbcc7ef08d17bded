"""Prints, as JSON, what the words in a folder's scripts mean, by shfmt's trees.

A variable is its function's, if that makes it local, and otherwise global. A command is any function of its name.
An argument of a few usual commands means nothing.

    python3 oracle_shell.py FOLDER
"""
import collections
import json
import pathlib
import subprocess
import sys

TAKES_WORDS = {"echo", "printf", "git", "grep", "mkdir", "rm", "cd", "cat", "test", "["}

root = pathlib.Path(sys.argv[1])
definitions, uses = collections.defaultdict(list), []


def literal(word):
    parts = word.get("Parts", [])
    return parts[0] if len(parts) == 1 and parts[0]["Type"] == "Lit" else None


def walk(node, path, local):
    """local has the key of each variable that the function has made its own so far. It is None outside functions."""
    def key(name):
        return (local or {}).get(name["Value"], "$" + name["Value"])

    def define(key, name):
        definitions[key].append(f"{path}:{name['Pos']['Line']}")

    if isinstance(node, list):
        for item in node:
            walk(item, path, local)
    if not isinstance(node, dict):
        return
    kind = node.get("Type")
    if kind == "FuncDecl":
        define(node["Name"]["Value"], node["Name"])
        local = {}
    elif kind == "DeclClause":
        for name in (argument["Name"] for argument in node.get("Args", []) if argument.get("Name")):
            if local is not None and node["Variant"]["Value"] in ("local", "declare", "typeset"):
                local.setdefault(name["Value"], (path, name["Pos"]["Offset"]))
            define(key(name), name)
    elif kind == "WordIter":
        define(key(node["Name"]), node["Name"])
    elif kind == "ParamExp" and node["Param"]["Value"].isidentifier():
        uses.append((path, node["Param"], key(node["Param"])))
    elif kind == "CallExpr":
        for assignment in node.get("Assigns", []):
            define(key(assignment["Name"]), assignment["Name"])
        command, *arguments = [literal(word) for word in node.get("Args", [])] or [None]
        if command:
            uses.append((path, command, command["Value"]))
            for argument in filter(None, arguments):
                if command["Value"] in ("read", "getopts"):
                    define(key(argument), argument)
                elif command["Value"] in TAKES_WORDS and argument["Value"].isidentifier():
                    uses.append((path, argument, None))
    walk(list(node.values()), path, local)


for script in sorted([*root.rglob("*.sh"), *root.rglob("*.bash")]):
    parsed = subprocess.run(["shfmt", "-ln", "bash", "--to-json"], input=script.read_bytes(), capture_output=True)
    if parsed.returncode == 0:
        walk(json.loads(parsed.stdout), str(script.relative_to(root)), None)
json.dump([{"Path": path, "Line": name["Pos"]["Line"], "Offset": name["Pos"]["Col"] - 1,
            "Kind": "name" if definitions[key] else "library", "Truth": definitions[key]} for path, name, key in uses], sys.stdout)
