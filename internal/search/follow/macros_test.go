package follow

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

func TestMacrosThatMultiplyAreADoubtAndTakeLittleMemory(t *testing.T) {
	many := func(unit string) string { return strings.Repeat(unit, 1000) + "\n" }
	code := parseMarks(t, "-- o/r/a.c\nint item;\n#define A(x) "+many("B(x);")+"#define B(x) "+many("C(x);")+"#define C(x) "+many("x++;")+
		"void f(void) { A(item); g(‹!›item); }")
	code.check(t)
	require.Less(t, code.held, 16<<20)
}

func TestAVariableThatNoMacroCanHideNeedsNoSearch(t *testing.T) {
	for _, file := range []string{
		"a.c\nvoid f(int «a»item) { g(item); h(‹a›item); }",
		"a.rs\nfn f(«a»item: u8) { other!(); println!(\"{}\", item); g(‹a›item); }",
	} {
		code := parseMarks(t, "-- o/r/"+file)
		code.check(t)
		require.Empty(t, code.searches, file)
	}
}

func TestAnyNameThatAMacroDeclaresHidesItsNamesake(t *testing.T) {
	knownbug.Expect(t, "a click passes over a macro's type, and over a variable whose macro isn't found or whose call isn't noticed")
	parseMarks(t, `-- o/r/a.c
typedef int item_t;
int item;
#define NARROW(name) typedef char name
void f(void) {
  NARROW(item_t);«type»
  ‹type~›item_t a;
  library_buffer(item);«library»
  g(‹library~›item);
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
static void handler(on_click) {«head»
  g(‹head~›item);
}
void bare(void) {
  FOREVER g(«bare»‹bare~›item);
}
void table(void) {
  LOCALS;«table»
  g(‹table~›item);
}
-- o/r/macros.rs
macro_rules! dbg { ($a:ident) => { let $a = 2; } }
-- o/r/lib.rs
#[macro_use] mod macros;
fn f(item: u8) {
  dbg!(item);«prelude»
  g(‹prelude~›item);
}`).check(t)
}

func TestAMacroThatOnlyMentionsAVariableLeavesItsClickSure(t *testing.T) {
	knownbug.Expect(t, "a right click isn't sure if a macro that mentions its name stands in brackets before a body")
	parseMarks(t, `-- o/r/a.c
#define ARRAY_SIZE(a) (sizeof(a)/sizeof((a)[0]))
#define for_n(i,n) for (i=0;i<(n);i++)
int «item»item[4];
void f(void) {
  int i;
  for_n(i, ARRAY_SIZE(item))
    g(‹item›item[i]);
}`).check(t)
}
