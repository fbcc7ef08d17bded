package symbols

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/spur-search/spur/test/knownbug"
)

func TestUsesInOddCode(t *testing.T) {
	knownbug.Expect(t, "uses: takes some text for code, and some code for text")
	for _, c := range []struct {
		grammar    Grammar
		text, name string
		uses       int
	}{
		{JavaScript, "a = <p>Please Submit it</p>", "Submit", 0},
		{C, "int a = 0xFF'FF + base;", "base", 1},
		{C, "// old \\\nflush();", "flush", 0},
		{Rust, `fn f() { println!("{LIMIT}"); }`, "LIMIT", 1},
		{CSharp, `$"""sum {total}"""`, "total", 1},
		{CSharp, `$"{n:N2}"`, "N2", 0},
		{Swift, `let s = #"sum \#(total)"#`, "total", 1},
		{Swift, "let r = #/word+/#", "word", 0},
		{Component, "<p use:tip>x</p>", "tip", 1},
	} {
		assert.Len(t, startsOfUses(c.grammar, []byte(c.text), nil, c.name), c.uses, c.text)
	}
}

func TestADigitSeparatorHidesNoDefinition(t *testing.T) {
	var names []string
	for _, symbol := range Outline(C, []byte("unsigned mask = g(0xdead'beef);\nint last() { return 2; }\n")) {
		names = append(names, symbol.Name)
	}
	assert.Contains(t, names, "last")
}
