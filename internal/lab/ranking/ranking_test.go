package ranking

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/test/tier"
)

func file(blob, language, text string, tags ...Tag) *File {
	return &File{File: bench.File{Blob: blob, Repo: "a/b", Path: blob, Text: []byte(text)}, Language: language, Parser: parsers[language], Tags: tags}
}

func TestDefinitionsArePairedOnce(t *testing.T) {
	a := CompareDefinitions([]*File{file("x.go", "Go", "func Both() {}\nfunc Both() {}\nfunc Moved() {}\nvar Optional = 1\n",
		Tag{Name: "Both", Line: 2, Required: true}, Tag{Name: "Moved", Line: 4, Required: true},
		Tag{Name: "Missed", Line: 1, Required: true}, Tag{Name: "Optional", Line: 4}, Tag{Name: "field", Line: 4})})["Go"]
	if a.Required != 3 || a.Reported != 4 {
		t.Errorf("%d required and %d reported", a.Required, a.Reported)
	}
	if len(a.Missed) != 1 || a.Missed[0].Name != "Missed" {
		t.Errorf("missed %v", a.Missed)
	}
	if len(a.Extra) != 1 || a.Extra[0].Name != "Both" || a.Extra[0].Line != 1 {
		t.Errorf("extra %v", a.Extra)
	}
}

func TestComparisonScoresTheFirstDefiningFile(t *testing.T) {
	files := []*File{
		file("definition", "Go", "func Popular() {}\nfunc Rare() {}", Tag{Name: "Popular", Line: 1, Required: true}, Tag{Name: "Rare", Line: 2, Required: true}),
		file("unjudged", "Scala", "def Popular = 1"),
	}
	for i := range commonFiles {
		files = append(files, file(fmt.Sprint("use", i), "Go", "Popular() + Rarely + rare"))
	}
	engine := Engine{"Fake", func(_ context.Context, name string, onlyDefinitions bool) ([]string, error) {
		switch {
		case onlyDefinitions:
			return nil, &api.Error{Code: api.CodeInvalidQuery}
		case name == "Popular":
			return []string{"unjudged", "use1", "use2", "definition"}, nil
		}
		return []string{"definition"}, nil
	}}
	var out strings.Builder
	c := Comparison{Files: files, Engines: []Engine{engine}, Names: 10, Examples: 1}
	if err := c.Print(t.Context(), &out, rand.New(rand.NewPCG(1, 0))); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"2 names are defined, and 1 of them",
		"| Common name | 1 | Fake | 0.250 ± 0.000 | 0.333 ± 0.000 | 0 | 0 | 0 |",
		"| Any name | 2 | Fake | 0.625 ",
		"| symbol: any name | 2 | Fake | 0.000 ± 0.000 | 0.000 ± 0.000 | 0 | 0 | 2 |",
		"Common name, rank 4: Popular",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestJudgeKeepsOnlyDefinitions(t *testing.T) {
	ctags := tier.Program(t, "ctags-universal")
	files, err := Judge(t.Context(), ctags, []bench.File{
		{Path: "a.cc", Text: []byte("#include <x>\nint prototype();\nint global;\nint defined() { return 0; }\nTEST(a, b) { }\n")},
		{Path: "notes.txt", Text: []byte("int prose() {}\n")},
		{Path: "a.sh", Text: []byte("list=()\n")},
		{Path: "a.js", Text: []byte("var options = {\n  output: { name: 1 },\n};\n")},
	})
	if err != nil {
		t.Fatal(err)
	}
	want := []Tag{{Name: "global", Kind: "variable", Line: 3, Global: true}, {Name: "defined", Kind: "function", Line: 4, Required: true}}
	if !slices.Equal(files[0].Tags, want) || len(files[1].Tags) > 0 {
		t.Error(files[0].Tags, files[1].Tags)
	}
	if len(files[2].Tags) > 0 || slices.ContainsFunc(files[3].Tags, func(tag Tag) bool { return tag.Required }) {
		t.Error("an array or an object is required:", files[2].Tags, files[3].Tags)
	}
}

// Which tags Ctags gives these lines depends on its version, so the test gives them itself.
func TestTheJudgeStillRequiresJavaScriptsRealDefinitions(t *testing.T) {
	class := ctagsLine{Name: "Cart", Kind: "class"}
	for source, want := range map[string]bool{
		"class Cart {":                      true,
		"function Cart() {":                 true,
		"var Cart = {":                      false,
		"Cart.prototype.add = function() {": false,
	} {
		tag, _ := class.tag("JavaScript", []byte(source))
		if tag.Required != want {
			t.Errorf("%s: Required is %v", source, tag.Required)
		}
	}

	add := Tag{Name: "add", Line: 1, Required: true}
	file := &File{Parser: "JavaScript", Tags: []Tag{add}}
	for source, want := range map[string]bool{
		"cart.add = function add() {}":                       true,
		"cart.add = function() {}; list.add = function() {}": false,
	} {
		if file.isTaggedAgain(add, []byte(source)) != want {
			t.Errorf("%s: isTaggedAgain isn't %v", source, want)
		}
	}
}
