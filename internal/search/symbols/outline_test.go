package symbols

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOutline(t *testing.T) {
	for _, c := range []struct {
		grammar    Grammar
		text, want string
	}{
		{None, "func a() {}", ""},
		{
			Go, "package p\ntype Cart struct {\n}\n\n// c\nfunc (c *Cart) Total(\n) interface{} {\n}\nconst (\n\tA = 1 +\n\t\t2\n\tB\n)\nvar x, y = f(`\n`)\n",
			"Cart:2-3 Cart.Total:6-8 A:10-11 B:12-12 x:14-15 y:14-15",
		},
		{
			Python, "class Cart(\n  Base,\n):\n  def total(self):\n    def inner(): pass\n    return '''\nx'''\n# c\n  @d\n  def add(): pass\n\nA, B = (\n1, 2)\n",
			"Cart:1-10 Cart.total:4-7 total.inner:5-5 Cart.add:10-10 A:12-13 B:12-13",
		},
		{
			C, "#define M(x) \\\n x\nnamespace n {\nclass Cart : A,\nB {\n enum Kind {\n  BIG,\n  SMALL\n };\n Cart() : a{1}, b{2}\n {\n }\n};\n}\nint old(a)\nint a;\n{\n}\nvoid Cart::add() {\n}",
			"M:1-2 Cart:4-13 Cart.Kind:6-9 Kind.BIG:7-7 Kind.SMALL:8-8 Cart.Cart:10-12 old:15-18 Cart.add:19-20",
		},
		{C, "@implementation View\n- (void)draw {\n}\n@end\nvoid f() {}", "View:1-4 View.draw:2-3 f:5-5"},
		{Java, "interface A {\n  int b();\n  @C\n  default void d()\n    throws E, F {\n  }\n}", "A:1-7 A.b:2-2 A.d:4-6"},
		{CSharp, "class A\n{\n  int B() =>\n    1;\n  [C]\n  void D()\n  {\n  }\n}", "A:1-9 A.B:3-4 A.D:6-8"},
		{Rust, "struct Id(u8);\nimpl Debug for Id {\n  fn fmt<T>()\n  where\n    T: A,\n  {\n  }\n}\nenum E {\n  A {\n  },\n  #[b]\n  C,\n}", "Id:1-1 Id.fmt:3-7 E:9-14 E.A:10-11 E.C:13-13"},
		{PHP, "<?php\nclass A\n{\n  const B = [\n  ];\n  function c()\n  {\n  }\n}", "A:2-9 A.B:4-5 A.c:6-8"},
		{
			JavaScript, "const api = {\n  get() {\n  },\n  n: 1,\n}\nfunction f<\n  T,\n>(): { a: T } {\n  const g = () =>\n    1\n  g()\n}\ntype U =\n  | A\n  | B\nrun()",
			"api:1-5 api.get:2-3 f:6-12 f.g:9-10 U:13-15",
		},
		{JavaScript, "function f<T extends {}>(): Map<A, T> {\n}\n  run()", "f:1-2"},
		{Component, "<script>\nfunction a() {\n}\n</script>\n<p>\n</p>", "a:2-3"},
		{
			Ruby, "class Cart\n  TEXT = <<~X\n    a\n  X\n  def save!\n  rescue\n  end\nprivate\n  def b; end\nend\nrun",
			"Cart:1-10 Cart.TEXT:2-4 Cart.save!:5-7 Cart.b:9-9",
		},
		{Kotlin, "class Id(\n  val n: Int,\n)\nfun Id.next() =\n  if (a) {\n  } else {\n  }\n@B\nfun c() {}", "Id:1-3 Id.next:4-7 c:9-9"},
		{Swift, "extension Cart {\n  func a<T>()\n  where T: B {\n  }\n}\nenum E {\n  case x, y\n}", "Cart.a:2-4 E:6-8 E.x:7-7 E.y:7-7"},
		{Scala, "object A:\n  def b =\n    1\nend A\nclass C {\n  def d = {\n  }\n}", "A:1-4 A.b:2-3 C:5-8 C.d:6-7"},
		{Shell, "a()\n{\n  case x in\n  y) ${z};;\n  esac\n}\nreadonly B=1\nc", "a:1-6 B:7-7"},
	} {
		var got []string
		for _, s := range Outline(c.grammar, []byte(c.text)) {
			got = append(got, strings.TrimPrefix(fmt.Sprintf("%s.%s:%d-%d", s.Parent, s.Name, s.Line, s.EndLine), "."))
		}
		assert.Equal(t, c.want, strings.Join(got, " "), c.text)
	}
}

func checkOutline(t *testing.T, g Grammar, text []byte, found []Definition) {
	outline, lines := Outline(g, text), bytes.Count(text, []byte("\n"))+1
	if len(outline) != len(found) {
		t.Fatalf("grammar %d outlined %d of %d definitions in %.300q", g, len(outline), len(found), text)
	}
	for i, s := range outline {
		if s.Definition != found[i] || s.Line < 1 || s.EndLine < s.Line || s.EndLine > lines {
			t.Fatalf("grammar %d outlined %v in %.300q", g, s, text)
		}
	}
}

func TestAMethodWithNoBodyEndsAtItsSemicolon(t *testing.T) {
	for _, text := range []string{
		"class A {\n virtual void f() = 0;\n virtual void g() = 0;\n int h() { return 1; }\n};\n",
		"@protocol A\n- (void)f;\n- (void)g;\n@end\n",
	} {
		for _, method := range Outline(C, []byte(text))[1:3] {
			require.Equal(t, []any{"A", method.Line}, []any{method.Parent, method.EndLine}, text)
		}
	}
}
