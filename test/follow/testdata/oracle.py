"""Says where the names in a repository's Python files are defined, by the module ast.

It reads {path: text} as JSON, and writes every read of a name that the language's own rules lead to a definition in those files:
a bare name, by scopes and imports; and an attribute of a module, of a class, of self, cls or super(), of a variable that is
annotated with a class, or of one that is only ever given a new instance. Other attributes take a type checker, and are left out.

A variable's definition is its first binding. Any def or class statement of the name counts, as overloads and branches make several.
An attribute's is any line that binds it in the first class that does, in the order of resolution.
"""

import ast
import functools
import json
import posixpath
import sys

FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef)
COMPREHENSIONS = (ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)


class Scope:
    def __init__(self, kind, path, outer=None):
        self.kind, self.path, self.outer = kind, path, outer
        self.bindings, self.attributes = {}, {}
        self.not_local, self.stars, self.bases = {}, [], []


class Binding:
    """Its meaning is None, a class's Scope, ("import", module, name or None), ("annotated", node), or ("made", node)."""

    def __init__(self, scope, line, meaning=None, is_statement=False):
        self.scope, self.line, self.meaning, self.is_statement = scope, line, meaning, is_statement


def module_name(path):
    """Returns the dotted name, which begins at the outermost folder that is a package."""
    parts = path[:-3].split("/")
    packages = [i for i in range(len(parts) - 1) if "/".join(parts[: i + 1] + ["__init__.py"]) in texts]
    parts = parts[packages[0] :] if packages else parts
    return ".".join(parts[:-1] if parts[-1] == "__init__" else parts)


def bind(scope, name, line, meaning=None, is_statement=False):
    if name not in scope.not_local:
        scope.bindings.setdefault(name, []).append(Binding(scope, line, meaning, is_statement))


def walk_all(nodes, scope):
    for node in nodes:
        if node is not None:
            walk(node, scope)


def walk_function(node, scope):
    inner, args = Scope("function", scope.path, scope), node.args
    decorators = getattr(node, "decorator_list", [])
    positional = args.posonlyargs + args.args
    is_method = scope.kind == "class" and isinstance(node, FUNCTIONS) and not any(getattr(d, "id", "") == "staticmethod" for d in decorators)
    for arg in filter(None, positional + [args.vararg] + args.kwonlyargs + [args.kwarg]):
        meaning = ("annotated", arg.annotation) if arg.annotation and arg not in (args.vararg, args.kwarg) else None
        bind(inner, arg.arg, arg.lineno, scope if is_method and [arg] == positional[:1] else meaning)
        walk_all([arg.annotation], scope)
    walk_all(decorators + args.defaults + args.kw_defaults + [getattr(node, "returns", None)], scope)
    walk_all(node.body if isinstance(node.body, list) else [node.body], inner)


def walk_import_from(node, scope):
    parts = [node.module] if node.module else []
    if node.level:
        package = module_name(posixpath.join(posixpath.dirname(scope.path), "__init__.py")).split(".")
        parts = package[: len(package) - node.level + 1] + parts
    for alias in node.names:
        if alias.name == "*":
            scope.stars.append(".".join(parts))
        else:
            bind(scope, alias.asname or alias.name, node.lineno, ("import", ".".join(parts), alias.name))


def walk(node, scope, meaning=None):
    if isinstance(node, FUNCTIONS):
        bind(scope, node.name, node.lineno, is_statement=True)
        walk_function(node, scope)
    elif isinstance(node, ast.Lambda):
        walk_function(node, scope)
    elif isinstance(node, ast.ClassDef):
        inner = Scope("class", scope.path, scope)
        inner.bases = node.bases
        bind(scope, node.name, node.lineno, inner, is_statement=True)
        walk_all(node.decorator_list + node.bases + node.keywords, scope)
        walk_all(node.body, inner)
    elif isinstance(node, COMPREHENSIONS):
        inner, first = Scope("comprehension", scope.path, scope), node.generators[0]
        walk(first.iter, scope)
        walk_all([first.target] + first.ifs + [child for child in ast.iter_child_nodes(node) if child is not first], inner)
    elif isinstance(node, ast.Import):
        for alias in node.names:
            top = alias.name.split(".")[0]
            bind(scope, alias.asname or top, node.lineno, ("import", alias.name if alias.asname else top, None))
    elif isinstance(node, ast.ImportFrom):
        walk_import_from(node, scope)
    elif isinstance(node, (ast.Global, ast.Nonlocal)):
        scope.not_local.update(dict.fromkeys(node.names if scope.outer else [], type(node)))
    elif isinstance(node, ast.NamedExpr):
        walk(node.value, scope)
        while scope.kind == "comprehension":
            scope = scope.outer
        walk(node.target, scope)
    elif isinstance(node, ast.AnnAssign):
        walk(node.target, scope, ("annotated", node.annotation))
        walk_all([node.annotation, node.value], scope)
    elif isinstance(node, ast.Assign) and isinstance(node.value, ast.Call):
        for target in node.targets:
            walk(target, scope, ("made", node.value.func))
        walk(node.value, scope)
    else:
        walk_other(node, scope, meaning)


def walk_other(node, scope, meaning):
    if isinstance(node, (ast.Name, ast.Attribute)) and isinstance(node.ctx, ast.Load):
        reads.append((node, scope))
    elif isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
        bind(scope, node.id, node.lineno, meaning)
    elif isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store) and isinstance(node.value, ast.Name):
        for binding in own_bindings(scope, node.value.id):
            if isinstance(binding.meaning, Scope) and not binding.is_statement:  # self
                binding.meaning.attributes.setdefault(node.attr, []).append(Binding(scope, node.end_lineno, meaning))
    elif type(node).__name__ in ("ExceptHandler", "MatchAs", "MatchStar") and node.name:
        bind(scope, node.name, node.type.end_lineno if isinstance(node, ast.ExceptHandler) else node.end_lineno)
    walk_all(ast.iter_child_nodes(node), scope)


def own_bindings(scope, name):
    """Returns the bindings that a bare name has in its own file."""
    start, is_global = scope, False
    while scope:
        is_global = is_global or scope.not_local.get(name) is ast.Global
        is_seen = scope.kind == "module" or not is_global and (scope is start or scope.kind != "class")
        if is_seen and name in scope.bindings:
            return scope.bindings[name]
        scope = scope.outer
    return []


def in_module(module, name, seen=()):
    """Returns a module's bindings of a name, past all imports. One for a module has that module's Scope as its meaning."""
    if (module, name) in seen:
        return as_module(f"{module}.{name}")
    seen += ((module, name),)
    found = []
    if module in modules:
        found = past_imports(modules[module].bindings.get(name, []), seen)
        for star in reversed(modules[module].stars):
            found = found or in_module(star, name, seen)
    return found or as_module(f"{module}.{name}")


def as_module(name):
    return [Binding(modules[name], 1, modules[name], is_statement=True)] if name in modules else []


def past_imports(bindings, seen=()):
    found = []
    for binding in bindings:
        if isinstance(binding.meaning, tuple) and binding.meaning[0] == "import":
            _, module, name = binding.meaning
            found += in_module(module, name, seen) if name else as_module(module)
        else:
            found.append(binding)
    return found


def resolve(node, scope, depth=0):
    if isinstance(node, ast.Name):
        bindings = own_bindings(scope, node.id)
        if bindings:
            return past_imports(bindings)
        while scope.outer:
            scope = scope.outer
        return next(filter(None, (in_module(star, node.id) for star in reversed(scope.stars))), [])
    if not isinstance(node, ast.Attribute):
        return []
    if isinstance(node.value, ast.Call) and getattr(node.value.func, "id", "") == "super":
        while scope and scope.kind != "class":
            scope = scope.outer
        return in_classes(lineage(scope)[1:], node.attr) if scope else []
    owner = scope_of(node.value, scope, depth + 1)
    if owner is None:
        return []
    return in_module(module_name(owner.path), node.attr) if owner.kind == "module" else in_classes(lineage(owner), node.attr)


def in_classes(classes, name):
    return next(filter(None, (past_imports(c.bindings.get(name, [])) + c.attributes.get(name, []) for c in classes)), [])


def scope_of(node, scope, depth=0):
    """Returns the module or the class that an expression is, or is an instance of, if all its bindings agree."""
    if depth > 12:
        return None
    bindings = resolve(node, scope, depth)
    annotated = [b for b in bindings if isinstance(b.meaning, tuple) and b.meaning[0] == "annotated"]
    meanings = {scope_of(b.meaning[1], b.scope, depth + 1) if isinstance(b.meaning, tuple) else b.meaning for b in annotated[:1] or bindings[:4]}
    return meanings.pop() if len(meanings) == 1 and (annotated or len(bindings) <= 4) else None


@functools.cache
def lineage(cls):
    """Returns a class and its ancestors in the repository. Each comes before all that it inherits from."""
    bases, cls.bases = cls.bases, []  # That ends a cycle.
    order = [cls]
    for base in bases:
        parent = scope_of(base.value if isinstance(base, ast.Subscript) else base, cls.outer)
        if parent and parent.kind == "class" and parent is not cls:
            order += lineage(parent)
    return list(reversed(dict.fromkeys(reversed(order))))


def click_of(node, scope):
    bindings = resolve(node, scope)
    if not bindings:
        return None
    home = bindings[0].scope
    if home.kind == "module":
        kind = "package" if home.path == scope.path else "imported"
    else:
        kind = "member" if isinstance(node, ast.Attribute) or home.kind == "class" else "local"
    if kind != "member":
        first = min((b for b in bindings if b.scope is home), key=lambda b: b.line)
        bindings = [first] + [b for b in bindings if b.is_statement]
    name = node.id if isinstance(node, ast.Name) else node.attr
    line, offset = node.end_lineno, node.end_col_offset - len(name.encode())
    if not lines[scope.path][line - 1][offset:].startswith(name.encode()):  # Before Python 3.12, places in f-strings may be wrong.
        return None
    return {"Path": scope.path, "Line": line, "Offset": offset, "Kind": kind, "Truth": [f"{b.scope.path}:{b.line}" for b in bindings]}


texts = {path: text for path, text in json.load(sys.stdin).items() if path.endswith(".py")}
lines = {path: text.encode().split(b"\n") for path, text in texts.items()}
modules, reads = {}, []
for path, text in sorted(texts.items()):
    try:
        tree = ast.parse(text)
    except (SyntaxError, ValueError):
        continue
    modules[module_name(path)] = Scope("module", path)
    walk(tree, modules[module_name(path)])
names = sum(isinstance(node, ast.Name) for node, _ in reads)
clicks = list(filter(None, (click_of(node, scope) for node, scope in reads)))
json.dump({"Names": names, "Attributes": len(reads) - names, "Clicks": clicks}, sys.stdout)
