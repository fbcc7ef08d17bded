"""The oracle of Python's tokenize and ast. It needs Python 3.12, whose tokenizer reads f-strings."""
import ast
import io
import json
import sys
import tokenize
import warnings

KINDS = {ast.FunctionDef: "function", ast.AsyncFunctionDef: "function", ast.ClassDef: "type"}


def symbols(node, parent):
    if type(node) in KINDS:
        yield dict(Name=node.name, Line=node.lineno, EndLine=node.end_lineno, Kind=KINDS[type(node)], Parent=parent)
        parent = node.name
    elif isinstance(node, (ast.Assign, ast.AnnAssign)):
        for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
            for name in ast.walk(target):
                if isinstance(name, ast.Name):
                    yield dict(Name=name.id, Line=name.lineno, EndLine=node.end_lineno, Parent=parent)
    for child in ast.iter_child_nodes(node):
        yield from symbols(child, parent)


def judge(text):
    try:
        found = list(symbols(ast.parse(text), ""))
        tokens = list(tokenize.generate_tokens(io.StringIO(text).readline))
    except (SyntaxError, RecursionError, tokenize.TokenError):
        return {}
    # The tokenizer calls the r of f"{a!r}" a name too, though it names nothing.
    names = [t for i, t in enumerate(tokens) if t.type == tokenize.NAME and tokens[i - 1].exact_type != tokenize.EXCLAMATION]
    return dict(Symbols=found, Names=[dict(Name=t.string, Line=t.start[0]) for t in names])


warnings.simplefilter("ignore")
for line in sys.stdin:
    print(json.dumps(judge(json.loads(line)["Text"])))
