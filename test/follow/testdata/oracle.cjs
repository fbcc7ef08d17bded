// Lists the uses of names in a checkout, with the definitions that TypeScript's checker gives them.
//
//	NODE_PATH=…/node_modules node oracle.cjs CHECKOUT > CHECKOUT.json
const ts = require("typescript");
const path = require("path");

const root = path.resolve(process.argv[2]);
const files = ts.sys.readDirectory(root, [".js", ".mjs", ".cjs", ".jsx", ".ts", ".tsx"]);
const program = ts.createProgram(files, {
  allowJs: true, checkJs: true, jsx: ts.JsxEmit.Preserve, types: [],
  target: ts.ScriptTarget.ESNext, module: ts.ModuleKind.Preserve, moduleResolution: ts.ModuleResolutionKind.Bundler,
});
const checker = program.getTypeChecker();

function placeOf(declaration) {
  const file = declaration.getSourceFile();
  const start = ts.isSourceFile(declaration) ? 0 : (ts.getNameOfDeclaration(declaration) ?? declaration).getStart();
  return `${path.relative(root, file.fileName)}:${file.getLineAndCharacterOfPosition(start).line + 1}`;
}

// A shorthand property stands for a variable, and an import for what it leads to. Each step on the way counts.
function declarationsOf(symbol, seen = new Set()) {
  if (!symbol || seen.has(symbol)) return [];
  seen.add(symbol);
  const own = symbol.declarations ?? [];
  const next = own.filter(ts.isShorthandPropertyAssignment).map((d) => checker.getShorthandAssignmentValueSymbol(d));
  if (symbol.flags & ts.SymbolFlags.Alias && own.length > 0) next.push(checker.getImmediateAliasedSymbol(symbol));
  return own.concat(next.flatMap((other) => declarationsOf(other, seen)));
}

// The checker can't judge an import that it doesn't resolve.
function leadsNowhere(symbol) {
  return symbol.flags & ts.SymbolFlags.Alias && !checker.getAliasedSymbol(symbol).declarations;
}

const clicks = [];
function visit(node) {
  ts.forEachChild(node, visit);
  if (!ts.isMemberName(node)) return;
  const file = node.getSourceFile();
  const symbol = checker.getSymbolAtLocation(node);
  const declarations = declarationsOf(symbol);
  if (declarations.length > 0 && leadsNowhere(checker.getShorthandAssignmentValueSymbol(node.parent) ?? symbol)) return;
  if (declarations.length === 0 || declarations.some((d) => ts.getNameOfDeclaration(d) === node)) return;
  const { line, character } = file.getLineAndCharacterOfPosition(node.end - 1);
  let kind = declarations.every((d) => d.getSourceFile() === file) ? "local" : "imported";
  if (node.parent.name === node || node.parent.propertyName === node) kind = "member";
  if (!declarations.some((d) => d.getSourceFile().fileName.startsWith(root))) kind = "library";
  clicks.push({
    Path: path.relative(root, file.fileName), Line: line + 1, Kind: kind, Truth: declarations.slice(0, 50).map(placeOf),
    Offset: Buffer.byteLength(file.text.slice(node.end - 1 - character, node.end - 1)),
  });
}
files.forEach((name) => visit(program.getSourceFile(name)));
console.log(JSON.stringify(clicks));
