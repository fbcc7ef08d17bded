package follow

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/test/tier"
)

// A file of testdata holds source files, each after a line "-- owner/repository/path". In them, ‹a› stands before a name to
// click, and «a» on the line that must be the first answer. In Go that must be sure, and for ‹a?› or elsewhere it must not. ‹› has no answer.
// For ‹a~›, it is enough that an answer which isn't sure offers that line. ‹!› means nothing in the repository for certain, so no answer may be sure.
var mark = regexp.MustCompile(`‹(\w*)([?~!]?)›|«(\w+)»`)

type markedClick struct {
	file   File
	offset int
	label  string
	sign   string
}

// markedCode has the places of its definitions by their labels.
type markedCode struct {
	*memoryCode
	clicks []markedClick
	places map[string]string
}

func placeOf(file File, line int) string { return fmt.Sprintf("%s/%s:%d", file.Repo, file.Path, line) }

func parseMarks(t testing.TB, all string) *markedCode {
	code := &markedCode{memoryCode: newMemoryCode(t), places: map[string]string{}}
	for _, part := range strings.Split("\n"+all, "\n-- ")[1:] {
		name, text, _ := strings.Cut(part, "\n")
		file := code.add(name, mark.ReplaceAllString(text, "")+"\n")
		for _, span := range mark.FindAllStringIndex(text, -1) {
			before, parts := mark.ReplaceAllString(text[:span[0]], ""), mark.FindStringSubmatch(text[span[0]:])
			if parts[3] != "" {
				code.places[parts[3]] = placeOf(file, 1+strings.Count(before, "\n"))
			} else {
				code.clicks = append(code.clicks, markedClick{file, len(before), parts[1], parts[2]})
			}
		}
	}
	return code
}

func (c *markedCode) check(t *testing.T) {
	require.NotEmpty(t, c.clicks)
	for _, click := range c.clicks {
		answer := c.click(click.file, click.offset)
		about := fmt.Sprintf("‹%s› at %s", click.label, placeOf(click.file, 1+strings.Count(string(c.texts[click.file][:click.offset]), "\n")))
		isProvable := strings.HasSuffix(click.file.Path, ".go")
		if click.sign == "!" || !isProvable {
			assert.False(t, answer.Sure, about)
		}
		if click.sign == "!" {
			continue
		}
		if click.label == "" {
			assert.Empty(t, answer.Definitions, about)
			continue
		}
		if !assert.NotEmpty(t, answer.Definitions, about) {
			continue
		}
		if click.sign == "~" && !answer.Sure {
			isRight := func(d Definition) bool { return placeOf(d.File, d.Number) == c.places[click.label] }
			assert.True(t, slices.ContainsFunc(answer.Definitions, isRight), about)
			continue
		}
		first := answer.Definitions[0]
		assert.Equal(t, fmt.Sprint(c.places[click.label], " ", click.sign != "?" && isProvable), fmt.Sprint(placeOf(first.File, first.Number), " ", answer.Sure), about)
		if click.sign == "" && first.Repo == click.file.Repo {
			assert.False(t, slices.ContainsFunc(c.searches, func(q Query) bool { return q.Elsewhere }), "%s searched all repositories", about)
		}
	}
}

func eachCase(t testing.TB, use func(name string, text string)) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		use(filepath.Base(path), string(text))
	}
}

func TestClicks(t *testing.T) {
	eachCase(t, func(name, text string) {
		t.Run(name, func(t *testing.T) { parseMarks(t, text).check(t) })
	})
}

func TestASignIsPartOfANameOnlyWhereTheLanguageSaysSo(t *testing.T) {
	code := parseMarks(t, `-- o/r/order.rb
class Order
  def «plain»save; end
  def «bang»save!; end
end
-- o/r/use.rb
order = Order.new
order.‹bang›save!
order.‹plain›save!=other
-- o/r/use.rs
macro_rules! «macro»save { () => {} }
fn main() { ‹macro›save!(); }
-- o/r/use.ts
const «typed»save: Saver | null = find();
‹typed›save!.run();`)
	code.check(t)
	var names []string
	for _, click := range code.clicks {
		names = append(names, code.click(click.file, click.offset).Name)
	}
	require.Equal(t, []string{"save!", "save", "save", "save"}, names)
}

func TestACommonNameKeepsItsTrueDefinition(t *testing.T) {
	var namesakes strings.Builder
	for i := range api.DefaultLimit + 1 {
		fmt.Fprintf(&namesakes, "-- o/r/a%d/a.go\npackage a\nfunc New() {}\nfunc (A) String() {}\n", i)
		fmt.Fprintf(&namesakes, "-- o/r/shop/a%d.go\npackage shop\nfunc (A%[1]d) New() {}\n", i)
		fmt.Fprintf(&namesakes, "-- o/r/a%d/a.py\nclass A:\n    def __init__(self): pass\n", i)
		fmt.Fprintf(&namesakes, "-- o/r/a%d/Builder.java\npackage a%[1]d;\nclass Builder {}\n", i)
	}
	parseMarks(t, namesakes.String()+`-- o/r/shop/cart.go
package shop
type Cart struct{}
func «new»New() Cart { return Cart{} }
func (Cart) «string»String() string { return "" }
-- o/r/main.go
package main
import "example.com/o/r/shop"
var a, b = shop.‹new›New().‹string›String(), unknown.‹string?›String()
-- o/r/base.py
class Base:
    def «init»__init__(self): pass
-- o/r/child.py
from base import Base
class Child(Base):
    def __init__(self):
        super().‹init›__init__()
-- o/r/z/Builder.java
package z;
class «builder»Builder {}
-- o/r/z/Use.java
package z;
class Use { ‹builder›Builder b; }`).check(t)
}

func TestAFileOfImportsAloneIsReadToItsEnd(t *testing.T) {
	parseMarks(t, "-- o/r/shop/__init__.py\n"+strings.Repeat("from .other import A as A\n", 500)+`from .cart import Cart as Cart
-- o/r/shop/cart.py
class «cart»Cart: pass
-- o/r/main.py
from shop import ‹cart›Cart`).check(t)
}

var extensions = []string{"go", "py", "ts", "java", "kt", "scala", "cs", "c", "rs", "swift", "php", "rb", "sh", "vue"}

func TestBrokenCodeGivesRealLines(t *testing.T) {
	var texts [][]rune
	eachCase(t, func(_, all string) { texts = append(texts, []rune(mark.ReplaceAllString(all, ""))) })
	texts = append(texts, []rune("echo \\世界"))
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 10 * len(extensions) {
		text := "<?php\n"
		for range 8 {
			from := texts[random.IntN(len(texts))]
			start := random.IntN(len(from))
			text += string(from[start:min(len(from), start+random.IntN(80))])
		}
		code := newMemoryCode(t)
		file := code.add("o/r/a."+extensions[round%len(extensions)], text)
		for name := range symbols.Names(symbols.GrammarOf(file.Language), []byte(text)) {
			answer := code.click(file, name.Start)
			require.True(t, utf8.ValidString(answer.Name), text)
			for _, d := range answer.Definitions {
				require.Equal(t, strings.Split(text, "\n")[d.Number-1], d.Text, text)
			}
		}
	}
}

// worstUnits make the most declarations, imports or rereading when they are repeated.
var worstUnits = []string{
	"a,", "a=1\n", "a:=", "a.", "(", "{", "f(a)=>", "int a;", "import a\n", "import \"a\"\n", "use a::{b,c};", "if ", "for a in ", "case ", "func(",
	"class A{", "def a(b):\n b.c=b.d=1\n", "lambda ", "let (", "A<", "\"${a}\"", "`${a}`", "struct{a;", "|a|,", "a as ", "else if a{}",
	"{a->", "{a,", "case a=>", "for(a<-", "var(a,", "a(*a)(", "<a>", "x=<a b={", "a<a,", "namespace a{", "#if a\n", "export{a};", "(a):",
}

func TestNoTextKeepsMoreMemoryThanItHolds(t *testing.T) {
	tier.Integration(t)
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for _, unit := range worstUnits {
		code := newMemoryCode(t)
		for _, extension := range extensions {
			code.add("o/r/a."+extension, "<?php\nvar "+strings.Repeat(unit, 2000))
		}
		r, before := newResolver(code, "o/r"), liveBytes()
		for _, file := range code.files {
			if languageOf(file) != nil {
				r.parse(file, code.texts[file])
			}
		}
		require.LessOrEqual(t, liveBytes()-before, code.held, unit)
		runtime.KeepAlive(r)
	}
}

func TestATextThatIsReadManyTimesOverRunsOutOfSteps(t *testing.T) {
	for path, unit := range map[string]string{"a.swift": "let ", "a.kt": "var ", "a.scala": "val a ", "a.rs": "if let a "} {
		code := newMemoryCode(t)
		file := code.add("o/r/"+path, strings.Repeat(unit, 20_000))
		s := newResolver(code, "o/r").parse(file, code.texts[file])
		reached := 0
		s.rules.(*commonRules).newVariableReader(s).walk(nil, func(int) { reached++ })
		require.Negative(t, s.steps, path)
		require.Zero(t, reached, path)
	}
}

func BenchmarkWorstTexts(b *testing.B) {
	for _, language := range []string{"Go", "Python", "TypeScript", "Java", "Rust", "Ruby"} {
		for _, unit := range worstUnits {
			b.Run(language+"/"+unit, func(b *testing.B) {
				text := []byte("var " + strings.Repeat(unit, 200_000/len(unit)) + "a")
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					Find(newMemoryCode(b), File{Repo: "o/r", Language: language}, text, At(len(text)-1))
				}
			})
		}
	}
}

func TestAPropertyOfAReturnedObjectIsOffered(t *testing.T) {
	parseMarks(t, `-- o/r/box.js
export function makeBox() {
  return {
    «size»size: 1,
  }
}
-- o/r/use.js
import { makeBox } from './box.js'
makeBox().‹size~›size
const box = makeBox(), shelf = { sides: {
  «left»left } }
box.‹size?›size + shelf.sides.‹left?›left`).check(t)
}

func TestAPythonNameThatIsBoundTwiceIsNotSure(t *testing.T) {
	parseMarks(t, `-- o/r/a.py
try:
    import «module»zstandard
except ImportError:
    zstandard = None
assert ‹module?›zstandard is not None`).check(t)
}

// Each of these macros hides a name, and no rule for tokens could tell so.
func TestAClickThatAMacroMayMisleadIsNotSure(t *testing.T) {
	parseMarks(t, `-- o/r/a.c
typedef int item_t;
int item;
#define NARROW(name) typedef char name
void f(void) {
  NARROW(item_t);
  ‹!›item_t a;
  library_buffer(item);
  g(‹!›item);
}
-- o/r/b.h
#define handler(name) name(int item)
#define FOREVER for (int item = 0;; item++)
-- o/r/b.def
#define LOCALS int item = 0
-- o/r/b.c
#include "b.h"
#include "b.def"
static int item;
static void handler(on_click) { g(‹!›item); }
void bare(void) { FOREVER g(‹!›item); }
void table(void) { LOCALS; g(‹!›item); }
-- o/r/macros.rs
macro_rules! dbg { ($a:ident) => { let $a = 2; } }
-- o/r/lib.rs
#[macro_use] mod macros;
fn f(item: u8) {
  dbg!(item);
  g(‹!›item);
}`).check(t)
}

func TestABestMatchHasItsNamesakesBesideItAndALocalOneNeedsNoSearch(t *testing.T) {
	code := parseMarks(t, `-- o/r/a.c
#define ARRAY_SIZE(a) (sizeof(a)/sizeof((a)[0]))
#define for_n(i,n) for (i=0;i<(n);i++)
int «item»item[4];
void f(int «local»count) {
  for_n(i, ARRAY_SIZE(item))
    g(‹item›item[‹local›count]);
}
-- o/r/b.c
static int «other»item, count;
-- far/away/c.c
int item;`)
	code.check(t)
	placesOf := func(click markedClick) (places []string) {
		for _, d := range code.click(click.file, click.offset).Definitions {
			places = append(places, placeOf(d.File, d.Number))
		}
		return places
	}
	require.Equal(t, []string{code.places["item"], code.places["other"]}, placesOf(code.clicks[0]))
	require.Equal(t, []string{code.places["local"]}, placesOf(code.clicks[1]))
	require.Empty(t, code.searches)
}
