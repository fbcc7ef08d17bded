package follow

import (
	"testing"

	"github.com/spur-search/spur/test/knownbug"
)

func TestAVariableThatAMacroDeclaresHidesItsNamesake(t *testing.T) {
	knownbug.Expect(t, "a click passes over a variable that a macro declares, and is sure of one further out")
	parseMarks(t, `-- o/loop/a.c
int item;
#define EACH(name) for (int name = 0; name < 3; name++)
void f(void) {
  EACH(item) {«loop»
    g(‹loop~›item);
  }
}
-- o/bind/a.rs
macro_rules! bind { ($a:ident) => { let $a = 1; } }
fn f(item: u8) {
  bind!(item);«bind»
  g(‹bind~›item);
}`).check(t)
}
