package symbols

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/spur-search/spur/test/tier"
)

var examples = map[Grammar]string{
	C: "c", CSharp: "csharp", Go: "go", Java: "java", Kotlin: "kotlin", Scala: "scala", Swift: "swift",
	JavaScript: "javascript", Python: "python", Ruby: "ruby", PHP: "php", Rust: "rust", Shell: "shell", Component: "component",
}

// An example marks each definition as «k:name», where k is the first letter of its kind.
var mark = regexp.MustCompile(`«.:([^»]*)»`)

func readExample(t testing.TB, g Grammar) (marked string, text []byte) {
	content, err := os.ReadFile("testdata/" + examples[g] + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	return string(content), mark.ReplaceAll(content, []byte("$1"))
}

func markDefinitions(text []byte, found []Definition) string {
	var marked strings.Builder
	done := 0
	for _, d := range found {
		fmt.Fprintf(&marked, "%s«%.1s:%s»", text[done:d.Start], d.Kind, text[d.Start:d.End])
		done = d.End
	}
	return marked.String() + string(text[done:])
}

func TestFindsExactlyTheMarkedDefinitions(t *testing.T) {
	for g, name := range examples {
		t.Run(name, func(t *testing.T) {
			marked, text := readExample(t, g)
			got := strings.Split(markDefinitions(text, Find(g, text, nil)), "\n")
			for i, want := range strings.Split(marked, "\n") {
				if got[i] != want {
					t.Errorf("line %d:\n got %s\nwant %s", i+1, got[i], want)
				}
			}
		})
	}
}

func TestAppendsWithoutAllocating(t *testing.T) {
	for g, name := range examples {
		_, text := readExample(t, g)
		earlier := Definition{Start: len(text), End: len(text) + 1, Kind: Macro}
		room := append(make([]Definition, 0, 1000), earlier)
		if found := Find(g, text, room); found[0] != earlier || !slices.Equal(found[1:], Find(g, text, nil)) {
			t.Errorf("%s: earlier definitions changed the answer", name)
		}
		// The lexer itself may be on the heap, and so may the closer of a raw string in C++.
		if allocations := testing.AllocsPerRun(3, func() { Find(g, text, room) }); allocations > 2 {
			t.Errorf("%s: %v allocations", name, allocations)
		}
	}
}

func TestDialectsShareAGrammar(t *testing.T) {
	for language, want := range map[string]Grammar{"C": C, "C++": C, "Objective-C": C, "TSX": JavaScript, "Markdown": None, "": None} {
		if got := GrammarOf(language); got != want {
			t.Errorf("%q has grammar %d, not %d", language, got, want)
		}
	}
	for _, g := range []Grammar{None, 200} {
		if found := Find(g, []byte("func f() {}"), nil); len(found) > 0 {
			t.Errorf("grammar %d found %v", g, found)
		}
	}
}

func checkInvariants(t *testing.T, g Grammar, text []byte) {
	done := 0
	found, owned := Find(g, text, nil), 0
	for range OwnersOf(g, text, found) {
		owned++
	}
	if owned != len(found) {
		t.Fatalf("grammar %d gave owners for %d of %d definitions in %.300q", g, owned, len(found), text)
	}
	for _, d := range found {
		if d.Start < done || d.End <= d.Start || d.End > len(text) || d.Kind < Function || d.Kind > Property ||
			bytes.IndexByte(text[d.Start:d.End], '\n') >= 0 {
			t.Fatalf("grammar %d found %v in %.300q", g, d, text)
		}
		done = d.End
	}
	checkNames(t, g, text)
	checkOutline(t, g, text, found)
}

func TestEveryCutOfEveryExample(t *testing.T) {
	tier.Integration(t)
	for g := range examples {
		_, text := readExample(t, g)
		for cut := range text {
			checkInvariants(t, g, text[:cut:cut])
			checkInvariants(t, g, text[cut:])
		}
	}
}

// repetitions are the pieces whose repetition could make a reader recurse or look at the same bytes again.
var repetitions = []string{
	"{", "}", "(", "[", "<", " ", "#", "# ", "\"", "'", "`", "/", "/[", "/*", "\\", "\\'", "a", "a ", "a,", "A,", "a.", "a(", "a=", "a=(", "@", "@a.",
	"\"${", "`${", "\"#{", "\"\\(", "\"$(", "$\"{", "R\"", "r#\"", "%w(", "<<A ", "<<A\n", "<<<A\n", "?>", "((", "#if 0\n", "#if a\n{", "#else\n",
	"class A{", "namespace a{", "struct a{", "f(){\nstruct a{", "enum A{", "fun a.", "case A,", "const a:", "int a=b,", "\n", ",\n", "\n ",
	"<script>", "<script ", ">/*", ">a/*", "{public a(){", "(*a(", "impl ", "namespace a.", "export const {a=",
	"<<a>b", "< <a>b", "< <a>b;", "a=b,", "a=b.",
	"a\u00a0", "a=b(", "a=b<", "exports.a=", "type A interface{", "a\f",
	"f\"{", "f'{a:{", "\"{$", "\"`", "$a", "<<A\n#{", "<<A\n$(", " :a", " :a=\"", "<!--", "#define a\\\n", "1.e",
}

// A reader that took quadratic time would need minutes for each piece, and one that recursed without bound would crash.
func TestRepetitionsNeedLittleStackAndTime(t *testing.T) {
	tier.Integration(t)
	size := 500_000
	if testing.Short() { // Under the race detector, the whole size takes several minutes.
		size /= 20
	}
	usualStack := debug.SetMaxStack(1 << 20)
	t.Cleanup(func() { debug.SetMaxStack(usualStack) })
	for g, name := range examples {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, piece := range repetitions {
				checkInvariants(t, g, []byte("<?php "+strings.Repeat(piece, size/len(piece))))
			}
			checkInvariants(t, g, []byte("int "+strings.Repeat("A", size)+strings.Repeat("() B", 2*size/5)))
		})
	}
}

// Comparing the two names once for each macro would take hours.
func TestLongNamesAreNotComparedAgainAndAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, names of this length take over ten minutes")
	}
	name := "__" + strings.Repeat("a", 16<<20)
	text := "class " + name + " { " + name + "()" + strings.Repeat(" B()", 4<<20) + "; };\nint after() {}\n"
	if found := Find(C, []byte(text), nil); len(found) != 1 {
		t.Errorf("found %v", found)
	}
}

func TestRepeatsOfOneNameCrowdOutNoOther(t *testing.T) {
	text := "typedef f()" + strings.Repeat(",", mostFound) + ";\nint after() {}\n"
	if found := Find(C, []byte(text), nil); len(found) != 2 {
		t.Errorf("found %v", found)
	}
}

func FuzzFind(f *testing.F) {
	for g := range examples {
		_, text := readExample(f, g)
		f.Add(text)
	}
	f.Add([]byte(strings.Join(repetitions, "")))
	f.Fuzz(func(t *testing.T, text []byte) {
		for g := range examples {
			checkInvariants(t, g, text)
		}
	})
}

func BenchmarkFind(b *testing.B) {
	for g := C; g <= Component; g++ {
		_, text := readExample(b, g)
		b.Run(examples[g], func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			var found []Definition
			for b.Loop() {
				found = Find(g, text, found[:0])
			}
		})
	}
}
