"""The oracle of Universal Ctags, for end lines. Its argument names the parser, such as C++ or Java."""
import json
import subprocess
import sys
import tempfile

KINDS = {"function": "function", "method": "function", "class": "type", "struct": "type", "interface": "type", "enum": "type", "macro": "macro"}

for line in sys.stdin:
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(json.loads(line)["Text"])
        file.flush()
        command = ["ctags", "--output-format=json", "--fields=NKne", "--language-force=" + sys.argv[1], "-f", "-", file.name]
        output = subprocess.run(command, check=True, capture_output=True).stdout
    tags = [json.loads(tag) for tag in output.splitlines()]
    symbols = [dict(Name=t["name"], Line=t["line"], EndLine=t["end"], Kind=KINDS.get(t["kind"])) for t in tags if "end" in t]
    print(json.dumps(dict(Symbols=symbols)))
