"""Lists the uses of names in a checkout of C or C++, with the definitions that clang gives them.

    python3 oracle_c.py CHECKOUT [CLANG'S FLAGS] > CHECKOUT.json

Each declaration of the same thing counts, in whichever file clang saw it. Names in the arguments of macros are left out,
and so are those in a file that doesn't compile.
"""

import collections
import json
import os
import pathlib
import sys

from clang.cindex import CursorKind, Index, TranslationUnit

USES = {
    CursorKind.DECL_REF_EXPR: "bare", CursorKind.TYPE_REF: "bare", CursorKind.TEMPLATE_REF: "bare", CursorKind.MACRO_INSTANTIATION: "macro",
    CursorKind.MEMBER_REF_EXPR: "member", CursorKind.MEMBER_REF: "member",
}


def path_of(cursor):
    file = cursor.location.file
    path = os.path.relpath(file.name) if file else ".."
    return None if path.startswith("..") else path


def place_of(cursor):
    return f"{path_of(cursor)}:{cursor.location.line}"


def note_declaration(cursor):
    identity = cursor.get_usr() or place_of(cursor)
    if cursor.kind == CursorKind.MACRO_DEFINITION:
        identity = place_of(cursor)
    if cursor.kind == CursorKind.TYPEDEF_DECL:  # In "typedef struct a a", both are the same thing.
        named = cursor.underlying_typedef_type.get_declaration()
        identity = named.get_usr() if named.spelling == cursor.spelling else identity
    if path_of(cursor):
        declarations[identity].add(place_of(cursor))
    return identity


def visit(cursor, has_errors):
    try:
        kind = cursor.kind
    except ValueError:  # The bindings lack some kinds.
        return
    path, at = path_of(cursor), cursor.location
    if kind.is_declaration():
        note_declaration(cursor)
    elif kind in USES and path and not has_errors and cursor.referenced is not None:
        if path not in texts:
            texts[path] = pathlib.Path(path).read_bytes()
        name = cursor.referenced.spelling.encode()
        if name and texts[path].startswith(name, at.offset) and not texts[path][at.offset : at.offset + len(name) + 1].decode("latin-1").isidentifier():
            uses.setdefault((path, at.line, at.column - 1), (USES[kind], note_declaration(cursor.referenced)))
    for child in cursor.get_children():
        visit(child, has_errors)


os.chdir(sys.argv[1])
sys.setrecursionlimit(20_000)
declarations, uses, texts = collections.defaultdict(set), {}, {}
for source in sorted(p for p in pathlib.Path().rglob("*") if p.suffix in (".c", ".cc", ".cpp")):
    unit = Index.create().parse(str(source), sys.argv[2:], options=TranslationUnit.PARSE_DETAILED_PROCESSING_RECORD)
    has_errors = any(problem.severity >= problem.Error for problem in unit.diagnostics)
    for top in filter(path_of, unit.cursor.get_children()):
        visit(top, has_errors)
json.dump([
    {"Path": path, "Line": line, "Offset": offset, "Kind": kind if declarations[meant] else "library", "Truth": sorted(declarations[meant])}
    for (path, line, offset), (kind, meant) in uses.items()
], sys.stdout)
