// Lists the uses of names in a checkout of C#, with the definitions that Roslyn gives them.
// Build it as a console program that refers to the SDK's Microsoft.CodeAnalysis and Microsoft.CodeAnalysis.CSharp. Then:
//
//     dotnet Oracle.dll CHECKOUT > CHECKOUT.json
using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text;
using System.Text.Json;
using Microsoft.CodeAnalysis;
using Microsoft.CodeAnalysis.CSharp;
using Microsoft.CodeAnalysis.CSharp.Syntax;

var trees = Directory.GetFiles(args[0], "*.cs", SearchOption.AllDirectories).Order()
    .Select(path => CSharpSyntaxTree.ParseText(File.ReadAllText(path), path: Path.GetRelativePath(args[0], path))).ToList();
var implied = CSharpSyntaxTree.ParseText("global using System; global using System.Collections.Generic; global using System.IO; global using System.Linq;");
var libraries = Directory.GetFiles(Path.GetDirectoryName(typeof(object).Assembly.Location), "System.*.dll").Select(path => MetadataReference.CreateFromFile(path));
var compilation = CSharpCompilation.Create("all", trees.Append(implied), libraries);

var clicks = new List<object>();
foreach (var tree in trees)
{
    var model = compilation.GetSemanticModel(tree);
    foreach (var name in tree.GetRoot().DescendantNodes().OfType<SimpleNameSyntax>())
    {
        var meant = model.GetSymbolInfo(name).Symbol;
        if (meant is null or INamespaceSymbol || name.IsVar) continue;
        if (meant is IMethodSymbol { MethodKind: MethodKind.Constructor }) meant = meant.ContainingType;
        var at = name.GetLocation().GetLineSpan().StartLinePosition;
        var truth = meant.Locations.Where(place => place.IsInSource)
            .Select(place => $"{place.SourceTree.FilePath}:{place.GetLineSpan().StartLinePosition.Line + 1}").ToList();
        var offset = Encoding.UTF8.GetByteCount(tree.GetText().Lines[at.Line].ToString()[..at.Character]);
        clicks.Add(new { Path = tree.FilePath, Line = at.Line + 1, Offset = offset, Kind = truth.Count == 0 ? "library" : "name", Truth = truth });
    }
}
Console.WriteLine(JsonSerializer.Serialize(clicks));
