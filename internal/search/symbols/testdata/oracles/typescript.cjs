// The oracle of TypeScript's parser, also for JavaScript. NODE_PATH must lead to the package typescript.
const ts = require("typescript");
const readline = require("node:readline");

/** Returns the name that a node declares or assigns to, if it does. */
function nameOf(node) {
  const isAssignment = ts.isBinaryExpression(node) && node.operatorToken.kind === ts.SyntaxKind.EqualsToken;
  if (isAssignment) return node.left.name ?? node.left;
  const declares = ts.isFunctionLike(node) || ts.isClassLike(node) || ts.isInterfaceDeclaration(node) || ts.isTypeAliasDeclaration(node) ||
    ts.isEnumDeclaration(node) || ts.isEnumMember(node) || ts.isVariableDeclaration(node) || ts.isPropertyAssignment(node) || ts.isPropertyDeclaration(node);
  return declares ? node.name : undefined;
}

function judge({ Path, Text }) {
  const file = ts.createSourceFile(Path, Text, ts.ScriptTarget.Latest, true);
  if (file.parseDiagnostics.length > 0) return {};
  const lineOf = (offset) => file.getLineAndCharacterOfPosition(offset).line + 1;
  const verdict = { Names: [], Symbols: [] };
  const visit = (node) => {
    if (ts.isJSDoc(node)) return;
    const isKeyword = node.kind >= ts.SyntaxKind.FirstKeyword && node.kind <= ts.SyntaxKind.LastKeyword;
    if (isKeyword || ts.isMemberName(node)) verdict.Names.push({ Name: node.getText().replace("#", ""), Line: lineOf(node.getStart()) });
    const name = nameOf(node);
    if (name) verdict.Symbols.push({ Name: name.text, Line: lineOf(name.getStart()), EndLine: lineOf(node.end - 1) });
    node.getChildren().forEach(visit);
  };
  visit(file);
  return verdict;
}

readline.createInterface({ input: process.stdin }).on("line", (line) => console.log(JSON.stringify(judge(JSON.parse(line)))));
