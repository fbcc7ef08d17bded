// Prints, as JSON, where Scala's compiler found the definition of each name. Run both in the repository's folder.
//
//     scalac -Xsemanticdb -d OUT FILES
//     java -cp COMPILERS_JARS ScalaOracle.java OUT

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dotty.tools.dotc.semanticdb.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;

public class ScalaOracle {
    public static void main(String[] arguments) throws Exception {
        var documents = new ArrayList<TextDocument>();
        for (Path path : Files.walk(Path.of(arguments[0])).filter(each -> each.toString().endsWith(".semanticdb")).toList()) {
            documents.addAll(asJava(((TextDocuments) TextDocuments$.MODULE$.parseFrom(Files.readAllBytes(path))).documents()));
        }
        var definitions = new HashMap<String, List<String>>();
        for (var document : documents) {
            for (var name : asJava(document.occurrences())) {
                if (name.role().isDefinition()) {
                    String place = "\"" + document.uri() + ":" + (name.range().get().startLine() + 1) + "\"";
                    definitions.computeIfAbsent(keyOf(document, name), key -> new ArrayList<>()).add(place);
                }
            }
        }
        var clicks = new StringJoiner(",\n", "[", "]");
        for (var document : documents) {
            var lines = Files.readAllLines(Path.of(document.uri()));
            for (var name : asJava(document.occurrences())) {
                var range = name.range().get();
                String line = lines.get(range.startLine());
                boolean isUse = name.role().isReference() && !name.symbol().endsWith("/") && range.startLine() == range.endLine();
                if (!isUse || range.endCharacter() > line.length() || !line.substring(range.startCharacter(), range.endCharacter()).matches("(?!this$)\\w+")) {
                    continue;
                }
                var truth = definitions.getOrDefault(keyOf(document, name), List.of());
                int offset = line.substring(0, range.startCharacter()).getBytes(StandardCharsets.UTF_8).length;
                clicks.add("{\"Path\":\"%s\",\"Line\":%d,\"Offset\":%d,\"Kind\":\"%s\",\"Truth\":%s}".formatted(
                    document.uri(), range.startLine() + 1, offset, truth.isEmpty() ? "library" : "name", truth));
            }
        }
        System.out.println(clicks);
    }

    // A class and its companion count as one, and so do a variable and its setter.
    static String keyOf(TextDocument document, SymbolOccurrence name) {
        if (name.symbol().startsWith("local")) {
            return document.uri() + name.symbol();
        }
        return name.symbol().replaceAll("`(\\w+)_=`", "$1").replaceAll("(\\(\\))?[#.]$", "");
    }
}
