package symbols

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// spelled writes a name after its qualifier and a dot, if it is a member.
func spelled(text string, name Name) string {
	if name.Member {
		return string(name.Qualifier) + "." + text[name.Start:name.End]
	}
	return text[name.Start:name.End]
}

var namesCases = []struct {
	grammar    Grammar
	text, want string
}{
	{None, "a b", ""},
	{Go, "cli.Main(f().x, \"s\", `t`, 'u', 1.e5, 0x1.fp3, a...) // c\n/* d */ b.\n\tnext", "cli cli.Main f .x a b b.next"},
	{Python, `a.b(r"c", f"d {e.f!r:>{g}} {{h}} {i["j"]:k} \N{DASH} \{l}", 1.e5, 1.5.real, m[::n]) # o`, "a a.b e e.f g i l .real m n"},
	{Python, "f'''{a != b}\n{ {c: d}[e] }''' if'{x}' else rf'\\N{y}'", "a b c d e if else y"},
	{JavaScript, `<p>"{a}" '{b.c}' "d"</p>`, "p a b b.c p"},
	{JavaScript, "<p>\nusers' {a}\nhttp://{b}\n</p>; <i>/ {c}</i>", "p a b p i c i"},
	{JavaScript, `a = "<p>" + b + "{c}</p>"; d > 1 ? "{e}</p>" : f`, "a b d f"},
	{JavaScript, "a?.b(`c ${d.e} f`, /g/i, ...h, $i!.j, k => l)", "a a.b d d.e h $i $i.j k l"},
	{Ruby, "a.save! if b&.empty? && c!=d && @e?1:2 # f\n$g; \"h #{i}\"; '#{j}'; %W[k #{l}]; %w[#{m}]; N::O", "a a.save! if b b.empty? c d e $g i l N N.O"},
	{Ruby, "a(<<~X, <<~'Y')\n b #{c}\nX\n #{d}\nY\ne", "a c e"},
	{Ruby, "a(?\\t, %r{b}i)\n__END__\nc", "a"},
	{Ruby, "if /a\n b/x then \"#@c #$d\" end", "if then c $d end"},
	{Rust, `print!("{a}", b::c, r#"d"#, b'e', r#type, f..g, self.0.h); fn i<'j>() -> K`, "print a b b.c type f g self .h fn i K"},
	{C, "#include <a.h>\n#define B(x) c(x) \\\n  #x /* d */\n#if 0\ne\n#elif F\ng->h(L\"i\", 1.f);\n#error j\n#endif", "B x c x x F g g.h"},
	{CSharp, "#region a\nb?.C($\"d {e} {{f}}\", g => h);", "b b.C e g h"},
	{Java, "a.b(C::d, e -> f, \"\"\"\ng\"\"\");", "a a.b C C.d e f"},
	{Kotlin, "a!!.`b c`(\"d $e ${f.g} \\$h\")", "a a.b c e f f.g"},
	{Scala, `a(s"b $c $$d ${e}", "$f")`, "a s c e"},
	{Swift, `a!.b("c \(d) e", .f)`, "a a.b d .f"},
	{PHP, "a <?php $b->c(D\\E::f() . g(), \"h $i->j {$k->l()} \\$m\", '$n', <<<X\no $p\nX); ?> q", "$b $b.c D D.E E.f g $i $i.j $k $k.l $p"},
	{Shell, "do-it $A/b \"c $D ${E:-f} $(g) `h`\" '$I' ${#J} $((K-1)) `l` # m\nn <<X\no $P\nX\nn <<'X'\n$Q\nX\nR+=1", "do-it A D E g h J K l n P n R"},
	{Shell, `a \bc \世界`, "a"},
	{Component, "<Cart a=\"b\" @click=\"c(d)\">it's {{ e.f }}</Cart><!-- {g} --><script>h('i')</script>{#if j}k{/if}<style>l { m: n }</style>", "Cart c d e e.f h if j"},
}

func TestNamesAreTheWordsOfCode(t *testing.T) {
	for _, c := range namesCases {
		var got []string
		for name := range Names(c.grammar, []byte(c.text)) {
			got = append(got, spelled(c.text, name))
		}
		assert.Equal(t, c.want, strings.Join(got, " "), c.text)
	}
}

func TestNamesInEveryCut(t *testing.T) {
	for _, c := range namesCases {
		for cut := range c.text {
			checkNames(t, c.grammar, []byte(c.text)[:cut:cut])
			checkNames(t, c.grammar, []byte(c.text[cut:]))
		}
	}
}

func TestNameAt(t *testing.T) {
	// A ^ stands before the byte that is asked for.
	for _, c := range []struct {
		grammar    Grammar
		text, want string
	}{
		{Go, "cli.^Main()", "cli.Main"}, {Go, "cl^i.Main()", "cli"}, {Go, "cli^.Main()", ""}, {Go, "a // ^b\nc", ""}, {Go, "a^", ""},
		{Ruby, "a.save^!", "a.save!"}, {Rust, "^save!()", "save"}, {Rust, "save^!()", ""}, {JavaScript, "^save!.a", "save"},
		{Python, `f"{^a} {b}"`, "a"},
	} {
		text := strings.Replace(c.text, "^", "", 1)
		name, found := NameAt(c.grammar, []byte(text), strings.Index(c.text, "^"))
		assert.Equal(t, c.want, spelled(text, name), c.text)
		assert.Equal(t, c.want != "", found, c.text)
	}
}

func checkNames(t *testing.T, g Grammar, text []byte) {
	done := 0
	for name := range Names(g, text) {
		if name.Start < done || name.End <= name.Start || name.End > len(text) || bytes.IndexByte(text[name.Start:name.End], '\n') >= 0 {
			t.Fatalf("grammar %d gave the name %v in %.300q", g, name, text)
		}
		done = name.End
	}
	checkUses(t, g, text)
}
