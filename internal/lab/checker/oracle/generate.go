package oracle

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf16"
)

// words are few, so that random queries hit. They overlap each other, differ only in case, fold to
// another byte length, and hold the query language's own punctuation.
var words = []string{
	"parse", "parseError", "ParseHeader", "header", "Error", "error", "errors", "load", "LoadAll", "reload",
	"key", "\u212Aey", "KEY", "class", "cla\u017Fs", "café", "CAFÉ", "straße", "日本語", "σοφός", "ΣΟΦΌΣ",
	"tok", "toktok", "toktoktok", "a", "ab", "aaaa", "x1", "42", "2048", "f(a,", "b);", `"hi"`, `c:\tmp`,
	"std::vector<int>", "http://x/y", "[i]", "*p", "NOT", "=", "{", "}", "src", "main",
}

var (
	folders    = []string{"", "", "src/", "src/parse/", "lib/Key/", "vendor/dep/", "test/", "my docs/", "café/"}
	stems      = []string{"main", "parse", "load_all", "header", "a", "tok"}
	extensions = []string{".go", ".go", ".py", ".rb", ".java"}
	globs      = []string{"*.go", "*.p?", "src/*.go", "src/**.py", "/*.rb", "/src/**", "lib/*/*", "?.java", "parse/*", "/vendor/**.go"}
	regexAtoms = []string{`.`, `\w`, `\w+`, `\d+`, `\s`, `\s*`, `.*`, `[a-f]`, `[^a-z]`, `\b`, `\B`, `^`, `$`, `[(]`, `\pL`, `\S+`, `[k-s]{2}`}
)

// Generator makes files and queries that meet often. The same source gives the same ones.
type Generator struct{ *rand.Rand }

// NewGenerator returns one of a seed's independent streams.
func NewGenerator(seed, stream uint64) Generator {
	return Generator{rand.New(rand.NewPCG(seed, stream))}
}

// OneIn is true once in n calls.
func (g Generator) OneIn(n int) bool { return g.IntN(n) == 0 }

// Pick returns any of the choices.
func Pick[T any](g Generator, choices ...T) T { return choices[g.IntN(len(choices))] }

// Path returns a path whose language the oracle knows.
func (g Generator) Path() string {
	return Pick(g, folders...) + Pick(g, stems...) + Pick(g, extensions...)
}

// Content returns a file of about this many lines, one of which is mark, in any encoding.
func (g Generator) Content(lines int, mark string) string {
	all := make([]string, 1+g.IntN(2*lines))
	for i := range all {
		all[i] = g.line()
	}
	all[g.IntN(len(all))] = mark
	newline := Pick(g, "\n", "\n", "\n", "\r\n")
	text := strings.Join(all, newline) + Pick(g, newline, newline, "")
	switch g.IntN(20) {
	case 0:
		return "\xEF\xBB\xBF" + text
	case 1:
		return toUTF16(text, Pick[binary.AppendByteOrder](g, binary.LittleEndian, binary.BigEndian))
	case 2:
		return "caf\xE9 " + text
	default:
		return text
	}
}

func (g Generator) line() string {
	count := g.IntN(5)
	if g.OneIn(200) {
		count = 300 // over the length at which a line is cut
	}
	line := Pick(g, "", "", "\t")
	for range count {
		line += Pick(g, words...) + Pick(g, " ", " ", "", "(", ".")
	}
	return line
}

func toUTF16(text string, order binary.AppendByteOrder) string {
	var raw []byte
	for _, unit := range utf16.Encode([]rune("\uFEFF" + text)) {
		raw = order.AppendUint16(raw, unit)
	}
	return string(raw)
}

// Query returns a tree of up to this depth. Its repo: and org: terms name some of repos.
func (g Generator) Query(depth int, repos []string) Query {
	return Query{Root: g.node(depth, repos), ExactCase: g.OneIn(5)}
}

func (g Generator) node(depth int, repos []string) Node {
	var node Node
	switch {
	case depth == 0 || g.OneIn(3):
		node = g.term(repos)
	case g.OneIn(5):
		node = Not(g.node(depth-1, repos))
	default:
		node = Pick(g, And, Or)(g.node(depth-1, repos), g.node(depth-1, repos))
	}
	node.Variant = g.OneIn(3)
	return node
}

func (g Generator) term(repos []string) Node {
	where := Pick(g, OpText, OpText, OpContent)
	switch g.IntN(16) {
	case 0:
		return Term(OpPath, Pick(g, "src", "src/parse", ".go", "KEY", "my docs", "a.", "É", "main.py"))
	case 1:
		return Pick(g, Term(OpGlob, Pick(g, globs...)), Regex(OpPath, Pick(g, `^src/`, `\.(go|rb)$`, `^[^/]+$`, `/[A-Z]`)))
	case 2:
		repo := Pick(g, repos...)
		owner, _, _ := strings.Cut(repo, "/")
		return Pick(g, Term(OpRepo, repo), Term(OpRepo, strings.ToUpper(repo)), Term(OpOrg, owner))
	case 3:
		return Term(OpLanguage, Pick(g, "go", "Go", "python", "ruby", "JAVA"))
	case 4:
		return Term(OpIs, Pick(g, "vendored", "fork", "archived"))
	case 5:
		return Regex(where, g.regex(1)+Pick(g, `\n`, `\s*\n\s*`, `(?s:.{1,9})`, `.*\n.*`)+g.regex(1))
	case 6, 7, 8, 9:
		return Regex(where, g.regex(3))
	default:
		return Term(where, g.literal())
	}
}

func (g Generator) literal() string {
	word := Pick(g, words...)
	runes := []rune(word)
	switch g.IntN(6) {
	case 0:
		return strings.ToUpper(word)
	case 1:
		return string(runes[g.IntN(len(runes)):])
	case 2:
		return word + Pick(g, " ", "(", ".")
	default:
		return word
	}
}

func (g Generator) regex(depth int) string {
	if depth == 0 || g.OneIn(4) {
		return Pick(g, regexp.QuoteMeta(g.literal()), regexp.QuoteMeta(g.literal()), Pick(g, regexAtoms...))
	}
	a, b := g.regex(depth-1), g.regex(depth-1)
	switch g.IntN(6) {
	case 0, 1:
		return fmt.Sprintf("(%s|%s)", a, b)
	case 2:
		return fmt.Sprintf("(?:%s)%s%s", a, Pick(g, "?", "*", "+", "{2,}", "{1,2}", "+?"), b)
	case 3:
		return fmt.Sprintf("(?%s:%s)", Pick(g, "i", "-i"), a)
	default:
		return a + Pick(g, "", Pick(g, regexAtoms...), ".*") + b
	}
}

// Excerpt returns a term made from least or more characters of a line, which it therefore matches if
// case is ignored. Unlike a word from a list, it begins and ends anywhere.
func (g Generator) Excerpt(line string, least int) Node {
	const most = 40
	runes := []rune(line)
	runes = runes[g.IntN(max(1, len(runes)-least+1)):]
	runes = runes[:min(len(runes), least+g.IntN(most))]
	parts := make([]string, len(runes))
	for i, r := range runes {
		if g.OneIn(4) {
			runes[i] = unicode.SimpleFold(r)
		}
		parts[i] = regexp.QuoteMeta(string(runes[i]))
	}
	if g.OneIn(2) {
		return Term(OpContent, string(runes))
	}
	i := g.IntN(len(parts))
	parts[i] = fmt.Sprintf(Pick(g, "(%s|.)", "%s?", "%s+", "(zq|%s)", "%s.*", "[%s~]", "(?:%s){1,3}"), parts[i])
	return Regex(OpContent, strings.Join(parts, ""))
}
