// Package linguist classifies a file by GitHub Linguist's rules.
//
// The rules are go-enry's. This package runs their regexes on Spur's DFA, skips those
// that can't apply, bounds the cost of a large file, and lets an extension's main language win
// on weak evidence. Replicas classify for themselves, so the answer is a function of the path
// and the text alone. A change of the rules needs a new version of the stored locations.
package linguist

import (
	"bytes"
	"path/filepath"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"

	"github.com/go-enry/go-enry/v2"
	"github.com/go-enry/go-enry/v2/data"

	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
)

// Class is what Linguist says of a file at a path.
type Class struct {
	// Language is Linguist's name for it, or empty if unknown.
	Language            string
	Vendored, Generated bool
	// Test covers more layouts than enry's rule.
	Test bool
}

// consideredBytes is how much of a file Linguist's own heuristics read.
const consideredBytes = 50 << 10

// File is one content, which may lie at many paths. The rules that read text run once for each
// kind of name, and only on its two ends. It isn't safe for concurrent use.
type File struct {
	// ends is the text, less the middle of a large one.
	ends []byte
	// longLines is Linguist's test for minified code, on the whole text.
	longLines bool
	modeline  func() []string

	languages map[nameKind]string
	generated map[string]bool // by generatedEnding
}

// NewFile takes a file's decoded text. A binary file has none, and is classified by its path.
func NewFile(text []byte) *File {
	f := &File{ends: withoutMiddle(text), longLines: hasLongLines(text), languages: map[nameKind]string{}, generated: map[string]bool{}}
	f.modeline = sync.OnceValue(func() []string { return byModeline(f.ends) })
	return f
}

// Classify returns the file's class at a path.
func (f *File) Classify(path string) Class {
	name := []byte(path)
	return Class{
		Language:  f.language(path),
		Vendored:  f.vendored(name),
		Generated: generatedName(path) || f.generatedText(path),
		Test:      testPaths().MatchPath(name),
	}
}

// IsTest reports whether a path is that of a test.
func IsTest(path string) bool { return testPaths().MatchPath([]byte(path)) }

// lazily compiles a regex over a whole text on first use, as most processes classify nothing.
func lazily(source func() string) func() *match.Matcher {
	return sync.OnceValue(func() *match.Matcher {
		re, err := syntax.Parse(source(), syntax.Perl)
		if err != nil {
			panic(err) // the sources are constants, and the tests compile them all
		}
		return match.Compile(&query.Pattern{Regexp: re, Multiline: true})
	})
}

func anyOf(regexps []*regexp.Regexp, more ...string) string {
	for _, re := range regexps {
		more = append(more, re.String())
	}
	return "(?:" + strings.Join(more, ")|(?:") + ")"
}

var (
	testPaths = lazily(func() string {
		return anyOf(data.TestMatchers, `(^|/)([Tt]ests?|__tests__|testdata|testsuite|spec)/`, `[._-](test|spec)\.\w+$`, `\wTests?\.\w+$`)
	})
	// maybeGeneratedName matches every path that one of enry's rules on names does. Those
	// are closures, so their regexes can't be read.
	maybeGeneratedName = lazily(func() string {
		return `(?i)\.idea/|pods/|carthage/|\.designer\.|\.feature\.cs|node_modules/|vendor/|lock($|\.)|npm-shrinkwrap|\.pnp\.|godeps/|` +
			`\.zep\.|\.toml\.orig|__generated__/|_tlb\.pas|htmlcov/|\.sqlx/`
	})
	// maybeModeline matches all text in which enry finds a modeline that names a language.
	maybeModeline = lazily(func() string { return `-\*-|(vim?[<=>]?\d*|ex)\s*:\s*.*(?i:filetype|ft|syntax)\s*=` })
)

func generatedName(path string) bool {
	return maybeGeneratedName().MatchPath([]byte(path)) &&
		slices.ContainsFunc(data.GeneratedCodeNameMatchers, func(matches data.GeneratedCodeNameMatcher) bool { return matches(path) })
}

func (f *File) generatedText(path string) bool {
	ending := generatedEnding(strings.ToLower(path))
	generated, known := f.generated[ending]
	if !known {
		generated = f.looksGenerated(ending)
		f.generated[ending] = generated
	}
	return generated
}

// generatedEnding returns as much of a path as enry's rules on text look at.
func generatedEnding(path string) string {
	for _, ending := range []string{".js.map", ".css.map", "ppport.h"} {
		if strings.HasSuffix(path, ending) {
			return ending
		}
	}
	return filepath.Ext(path)
}

func (f *File) looksGenerated(ending string) bool {
	ext := filepath.Ext(ending)
	if _, ok := data.GeneratedCodeExtensions[ext]; ok {
		return true
	}
	if f.longLines && (ext == ".js" || ext == ".css") {
		return true
	}
	// The first matcher is the test for minified code, which would misjudge a text without its middle.
	return slices.ContainsFunc(data.GeneratedCodeMatchers[1:], func(matches data.GeneratedCodeMatcher) bool { return matches(ending, ext, f.ends) })
}

func hasLongLines(text []byte) bool {
	const longestMean = 110
	newlines := bytes.Count(text, []byte("\n"))
	lines := newlines
	if !bytes.HasSuffix(text, []byte("\n")) {
		lines++
	}
	return (len(text)-newlines)/lines > longestMean
}

// withoutMiddle shortens a large text for rules that read its first and last lines.
func withoutMiddle(text []byte) []byte {
	if len(text) <= 4*consideredBytes {
		return text
	}
	return slices.Concat(text[:consideredBytes], text[len(text)-consideredBytes:])
}

// byModeline runs enry's regexes only if the lines that they read look like a modeline.
func byModeline(text []byte) []string {
	const scope = 5
	head, tail := 0, len(text)
	for range scope {
		head += bytes.IndexByte(text[head:], '\n') + 1
		tail = max(bytes.LastIndexByte(text[:tail], '\n'), 0)
	}
	if !maybeModeline().Match(text[:head]) && !maybeModeline().Match(text[tail:]) {
		return nil
	}
	return enry.GetLanguagesByModeline("", text, nil)
}
