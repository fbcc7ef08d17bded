package symbols

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// In each text, a ^ stands before every x that is code. Any other x is text.
var oddCode = map[Grammar][]string{
	JavaScript: {
		"a = <p>Please x it</p>", `a = <p aria-x="x" b='x\' c={^x} {...^x}>x</p>`, "a = <>x don't {^x} and can't</>; ^x",
		"a = <p>x &amp; https://x/ {^x}</p>", "a = <p>b=src/* x</p>; ^x", "a = <p>x ` x</p>; ^x", "a = <p>(x) {b ? <i>x</i> : ^x} x{/* x */}</p>",
		"a = <^x.B<^x> /* x */ c // x\n>x</^x.B>", "a = `${<p>x {^x}</p>} x`", "a = <p>x -> x</p>", "a = <p b={`${^x}`}>x</p>",
		"a = <T>^x; b = '</p>'; ^x", "a = <T>^x; b = `</T>`; ^x", "a = <T>(b: T) => ^x", "a = <T,>(b) => ^x", "a < ^x > b", "a.default / ^x / 2",
		"if (a(b)) /x/.test(c)", "{}\n/x/.test(c)", "f(a) /^x/ 2", "a[0]! / ^x / 2", "#! /bin/x\n^x",
	},
	C: {
		"int a = 0xFF'FF + ^x;", "a = 0b1'0'1 + u8'x' + 1.5'5 + ^x", "switch (a) { case'x': ^x; }", "// old \\\nx();\n^x", "// old \\\r\nx();\r\n^x",
		"a = \"b\\\r\nx\"; ^x", "#if A\n#elif 0\nx\n#else\n^x\n#endif", "#include ^x\n#include <x>", "#pragma a \\\r\n x\r\n^x",
	},
	Rust: {
		`println!("{^x} {{x}} x {^x:?} {:>^x$.^x$} {:x} \u{a}x {{{^x}}}", "{x}"); f("{x}")`, `write!(f(a, "{x}"), r#"{^x}"#)`,
		`assert_eq!(format!["{^x}"], "{x}", "{^x}")`, `assert_eq!(f::<A, B>(), "{x}")`, "log::info!(target: \"{x}\", // x\n\"{^x}\")", `vec!["{x}"]`, `print!("{:0^x$}")`,
	},
	CSharp: {
		`$"""x {^x}"""`, `$$"""{x} {{^x}} {{{^x}}} "x" """ + ^x`, `"""{x}"""`, `$"{^x:x} {a,^x:dd'x} {(a ? b : ^x)} {global::^x} {F(a: ^x)} {{x}}"`,
		`$@"""{^x}"" x"`, `$""""{^x:x}""" x""""`,
	},
	Swift: {
		`#"x \#(^x) \(x) "x" "# + ^x`, `##"\#(x) \##(^x)"##`, "#\"\"\"\r\n\"# x \\#(^x)\r\n\"\"\"#", "a = #/x+/x/#; ^x", "a = ##/\n x /# x\n/##",
		"a = /x+/; b(of: /\"x/, ^x)", "a = b / ^x / c", "a = b/^x/c", "reduce(1, /) + ^x/2",
	},
	Kotlin: {`$$"$x ${x} $$^x $${^x} $$$^x"`, "\"$`^x`\"", `"a$" + ^x`},
	Scala:  {`s"$$x $$${^x} $$$^x"`, `s"$"x$" $^x"`},
	PHP:    {`<?php "${^x} $a?->^x $a[x] x"`},
	Ruby:   {`"#@@^x x"`, "=begin\nx\n=end x\n^x", "a = <<eos\nx\neos\n^x", "a <<^x", "a = <<`SH`\nx's\nSH\n^x"},
	Shell: {
		`echo "$$x $^x"`, `a="${b//"'"/x}"; ^x`, `a="${b//'"'/x}"; ^x`, `a=${b:-${^x}(x}; ^x`, "a=$(( 1 +\n b << ^x ))\n^x", "a[1<<b]=2\n^x",
		"case $a in b)# x's\n;; esac; ^x", "cat <<!\nx's\n!\n^x", `a="$(case $b in c) echo "x's";; esac)"; ^x`, "a 'x ${' # x's\n^x", `"${a[^x]}" ${a%% #x} ^x`,
	},
	Python: {"a = 'b\\\r\nx'; ^x"},
	Component: {
		"<p use:^x transition:^x|x in:^x={^x} animate:^x use:a.^x>use:x :x</p>", "<p bind:^x class:^x style:^x bind:x={a} class:x-y on:x {^x} />",
		`<p a="x {^x > 1 ? "x" : b} :x">x</p><^x.B />`, "<!-- <script>x</script> -->", "{/* x */ ^x}",
		`<template><p :^x v-bind:^x.x :x="a" :[^x]="^x" @[^x]=^x @x #x a="{x}" :b = '^x'>{x} {{ ^x }}</p></template>`,
		"<template><pre v-pre>{{ x }}</pre>{{ ^x }}</template>", "<template><input v-pre>{{ ^x }}</template>",
		"<script></script>\n<template>{^x}</template>",
	},
}

func TestUsesInOddCode(t *testing.T) {
	for grammar, texts := range oddCode {
		for _, marked := range texts {
			checkOddCode(t, grammar, marked)
		}
	}
}

func checkOddCode(t *testing.T, grammar Grammar, marked string) {
	text, want := withoutCarets(marked)
	assert.Equal(t, want, startsOfUses(grammar, text, nil, "x"), "%q", marked)
	for cut := range text {
		checkInvariants(t, grammar, text[:cut:cut])
		checkInvariants(t, grammar, text[cut:])
	}
}

// withoutCarets returns a text without its marks, and where they stood.
func withoutCarets(marked string) (text []byte, offsets []int) {
	for strings.Contains(marked, "^") {
		offsets = append(offsets, strings.Index(marked, "^"))
		marked = strings.Replace(marked, "^", "", 1)
	}
	return []byte(marked), offsets
}

func TestADigitSeparatorHidesNoDefinition(t *testing.T) {
	var names []string
	for _, symbol := range Outline(C, []byte("unsigned mask = g(0xdead'beef);\nint last() { return 2; }\n")) {
		names = append(names, symbol.Name)
	}
	assert.Contains(t, names, "last")
}

func TestTheTextOfScalasXMLIsNoUse(t *testing.T) {
	assert.Empty(t, startsOfUses(Scala, []byte("val a = <p>Please Submit it</p>"), nil, "Submit"))
}

// In testdata/odd/uses.txt, each line after "== Language" is marked as those of oddCode are. ⏎ stands for a line's end.
func TestUsesFollowTheSpecifications(t *testing.T) {
	all, err := os.ReadFile("testdata/odd/uses.txt")
	require.NoError(t, err)
	for _, part := range strings.Split("\n"+string(all), "\n== ")[1:] {
		lines := strings.Split(strings.TrimSpace(part), "\n")
		for _, line := range lines[1:] {
			checkOddCode(t, GrammarOf(lines[0]), strings.ReplaceAll(line, "⏎", "\n"))
		}
	}
}
