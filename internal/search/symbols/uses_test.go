package symbols

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startsOfUses(g Grammar, text []byte, definitions []Definition, names ...string) (starts []int) {
	return startsOf(Uses{g, text, definitions, names, func(int) bool { return true }})
}

func startsOf(uses Uses) (starts []int) {
	uses.Each(0, func(start, end int) int {
		starts = append(starts, start)
		return end
	})
	return starts
}

// checkUses compares skimming with reading every token, for the first, the middle and the last of a text's names.
func checkUses(t *testing.T, g Grammar, text []byte) {
	var names []string
	starts := map[string][]int{}
	for name := range Names(g, text) {
		spelling := string(text[name.Start:name.End])
		if starts[spelling] == nil {
			names = append(names, spelling)
		}
		starts[spelling] = append(starts[spelling], name.Start)
	}
	if len(names) == 0 {
		return
	}
	for _, name := range slices.Compact([]string{names[0], names[len(names)/2], names[len(names)-1]}) {
		if got := startsOfUses(g, text, nil, name); !slices.Equal(got, starts[name]) {
			t.Fatalf("grammar %d skims to %.20q at %v, and reads it at %v, in %.300q", g, name, got, starts[name], text)
		}
	}
}

func TestUses(t *testing.T) {
	// A ^ stands before each use.
	for _, c := range []struct {
		grammar     Grammar
		names, text string
	}{
		{None, "run", "run()"},
		{Go, "Run", "// Run runs\nfunc Run() { ^Run(); run(); Runs(); a.^Run(\"Run\") }"},
		{Go, "a b", "var a, b = 1, 2\nvar c = ^b + ^a"},
		{Python, "run", "def run():\n  '''run'''\n  return f'run {^run()}'"},
		{Ruby, "save", "def save!; ^save; end\ndef save=(a); end\nb.save!\nb.^save = 1"},
		{Ruby, "save!", "def save!; save; end\nb.^save!"},
		{Ruby, "save", "^save\nb\n__END__\nb b save"},
		{Rust, "save", "macro_rules! save { () => {} }\n^save!();"},
		{C, "run", "int ^run();\n#define GO ^run()\nint run() {}"},
		{PHP, "run", "<?php function run($run) { ^run(); }"},
		{JavaScript, "run", `<p>"{a}" "{^run()}"</p>; "<p>" + "{run}</p>"`},
		{JavaScript, "#tick", "class A { #tick() { this.^#tick(tick, '#tick') } }"},
		{C, "~Pool", "Pool::~Pool() {} void f(Pool *p) { p->^~Pool(); }"},
		{Ruby, "@size @@all", "^@size = size + ^@@all"},
		{Rust, "r#type", "type A = B; a.^r#type"},
		{PHP, "$name", "<?php $^$name"},
		{C, "sv", `"a"sv + ^sv`},
		{CSharp, "u8", `"a"u8`},
		{Shell, "do", "do-it; ^do"},
	} {
		text, want := withoutCarets(c.text)
		got := startsOfUses(c.grammar, text, Find(c.grammar, text, nil), strings.Fields(c.names)...)
		assert.Equal(t, want, got, c.text)
	}
}

func TestUsesReportsItsWorkOftenAndStopsWhenTold(t *testing.T) {
	for _, c := range []struct {
		grammar     Grammar
		head, piece string
	}{
		{Go, "", "a "}, {Go, "", "("}, {Go, "", `"" `}, {JavaScript, "", "a/"}, {JavaScript, "`${", "("}, {Python, `f"{`, "1,"}, {Component, "", "{1}"},
	} {
		text := []byte(c.head + strings.Repeat(c.piece, 20*paceEvery/len(c.piece)) + " last")
		calls := 0
		pace := func(read int) bool {
			require.Less(t, read, 3*paceEvery, c)
			calls++
			return calls < 5
		}
		require.Empty(t, startsOf(Uses{c.grammar, text, nil, []string{"last"}, pace}), c)
		require.Equal(t, 6, calls, c)
	}
}

func TestUsesGoOnFromAnyOffset(t *testing.T) {
	text := []byte("ab /* ab\nab */ cab ab `ab${ab}` ab")
	uses := Uses{JavaScript, text, nil, []string{"ab"}, func(int) bool { return true }}
	for from := 1; from <= len(text); from++ {
		var got []int
		uses.Each(0, func(start, end int) int {
			got = append(got, start)
			return max(from, end)
		})
		want := slices.DeleteFunc([]int{0, 19, 27, 32}, func(start int) bool { return start > 0 && start < from })
		require.Equal(t, want, got, from)
	}
}

func TestUsesDoesNotLexPastTheLastOccurrence(t *testing.T) {
	text, total := []byte("first()\n"+strings.Repeat("other(\"a\")\n", 1000)), 0
	pace := func(read int) bool {
		total += read
		return true
	}
	require.Equal(t, []int{0}, startsOf(Uses{Go, text, nil, []string{"first"}, pace}))
	require.Less(t, total, len(text)/10)
}

func TestSkimmingLosesNoNameOfRandomTexts(t *testing.T) {
	pieces := []string{
		"\n", "\n", "\n", "\n", "\n//", "\n/*", "\n#", " ", "//", "/*", "*/", "/", "*", "#", `"`, `"""`, "'", "'''", "`", `\`, "{", "}", "(", ")", "$", "${", `\(`,
		` f"`, ` f"""`, ` R"(`, `)"`, ` r#"`, `"#`, `$"`, `$@"`, "<", "a>", "</", ":", "!", ".", "1", "\n#if 0", "\n#endif", "\n#define", "#!/", "<<A", "\nA\n", "<?", "?", "%", "#{",
		"=<a>", "</a>", "=<a ", "/>", "print!(", ",", "$$", "#/",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var text []byte
		for i := range 2 + random.IntN(12) {
			text = append(text, pieces[random.IntN(len(pieces))]...)
			if random.IntN(3) == 0 {
				text = fmt.Appendf(text, "n%dx", i)
			}
		}
		for g := C; g <= Component; g++ {
			checkInvariants(t, g, text)
		}
	}
}
