import com.sun.source.tree.*;
import com.sun.source.util.*;
import java.nio.file.*;
import java.util.*;
import javax.tools.*;

/** Lists the uses of names in a checkout, with the definitions that javac gives them: java Oracle.java CHECKOUT > CHECKOUT.json */
class Oracle extends TreePathScanner<Void, Void> {
  static Path root;
  static Trees trees;
  static final StringJoiner clicks = new StringJoiner(",\n", "[", "]");

  public static void main(String[] args) throws Exception {
    root = Path.of(args[0]).toRealPath();
    var compiler = ToolProvider.getSystemJavaCompiler();
    var paths = Files.walk(root).filter(p -> p.toString().endsWith(".java") && !p.endsWith("module-info.java")).toList();
    var files = compiler.getStandardFileManager(null, null, java.nio.charset.StandardCharsets.UTF_8).getJavaFileObjectsFromPaths(paths);
    var task = (JavacTask) compiler.getTask(null, null, error -> {}, List.of("-proc:none", "-XDshould-stop.ifError=FLOW"), null, files);
    trees = Trees.instance(task);
    var units = task.parse();
    task.analyze();
    units.forEach(unit -> new Oracle().scan(unit, null));
    System.out.println(clicks);
  }

  @Override
  public Void visitIdentifier(IdentifierTree node, Void unused) {
    add("bare");
    return null;
  }

  @Override
  public Void visitMemberSelect(MemberSelectTree node, Void unused) {
    add("member");
    return super.visitMemberSelect(node, unused);
  }

  static Path pathOf(CompilationUnitTree unit) {
    return root.relativize(Path.of(unit.getSourceFile().toUri()));
  }

  /** Any line of a declaration's header counts, since annotations come before its name. */
  static List<String> placesOf(TreePath declaration, String name) throws java.io.IOException {
    var unit = declaration.getCompilationUnit();
    long start = trees.getSourcePositions().getStartPosition(unit, declaration.getLeaf());
    var found = java.util.regex.Pattern.compile("(?<![\\w\"])\\Q" + name + "\\E(?![\\w\"])").matcher(unit.getSourceFile().getCharContent(true));
    var places = new ArrayList<String>();
    var leaf = declaration.getLeaf();
    Tree modifiers = leaf instanceof ClassTree c ? c.getModifiers() : leaf instanceof MethodTree m ? m.getModifiers() : null;
    if (start >= 0 && found.find((int) Math.max(start, trees.getSourcePositions().getEndPosition(unit, modifiers)))) {
      for (long line = unit.getLineMap().getLineNumber(start); line <= unit.getLineMap().getLineNumber(found.start()); line++) {
        places.add("\"" + pathOf(unit) + ":" + line + "\"");
      }
    }
    return places;
  }

  void add(String kind) {
    var unit = getCurrentPath().getCompilationUnit();
    var meant = trees.getElement(getCurrentPath());
    long last = trees.getSourcePositions().getEndPosition(unit, getCurrentPath().getLeaf()) - 1;
    if (meant == null || last < 0 || Set.of("ERROR", "PACKAGE").contains(meant.asType().getKind().name())) {
      return;
    }
    String name = meant.getSimpleName().toString();
    if (Set.of("this", "super", "class", "<init>", "").contains(name)) {
      return;
    }
    var declaration = trees.getPath(meant);
    long line = unit.getLineMap().getLineNumber(last);
    try {
      var before = unit.getSourceFile().getCharContent(true).subSequence((int) unit.getLineMap().getStartPosition(line), (int) last);
      clicks.add("{\"Path\": \"%s\", \"Line\": %d, \"Offset\": %d, \"Kind\": \"%s\", \"Truth\": %s}".formatted(
          pathOf(unit), line, before.toString().getBytes("UTF-8").length, declaration == null ? "library" : kind,
          declaration == null ? List.of() : placesOf(declaration, name)));
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }
}
