// Package linguist classifies a file by GitHub Linguist's rules.
//
// The rules are go-enry's. This package runs their regexes on Spur's DFA, skips those
// that can't apply, and bounds the cost of a large file. Replicas classify for themselves,
// so the answer is a function of the path and the text alone.
package linguist

import (
	"bytes"
	"maps"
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
	// Test only ranks results. It covers more layouts than enry's rule.
	Test bool
}

// consideredBytes is how much of a file Linguist's own heuristics read.
const consideredBytes = 50 << 10

// Classify calls content once, for the file's decoded text: a modeline or a "Code generated"
// comment can override any name. A binary file has no text, and is classified by its path.
func Classify(path string, content func() []byte) Class {
	text, name := content(), []byte(path)
	return Class{
		Language:  language(path, text),
		Vendored:  vendorPaths().MatchPath(name),
		Generated: generatedName(path) || generatedText(path, text),
		Test:      testPaths().MatchPath(name),
	}
}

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
	vendorPaths = lazily(func() string { return anyOf(data.VendorMatchers) })
	testPaths   = lazily(func() string {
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

func generatedText(path string, text []byte) bool {
	path = strings.ToLower(path)
	ext := filepath.Ext(path)
	if _, ok := data.GeneratedCodeExtensions[ext]; ok {
		return true
	}
	if ext != ".js" && ext != ".css" { // these are minified if the mean of all their lines is long
		text = withoutMiddle(text)
	}
	return slices.ContainsFunc(data.GeneratedCodeMatchers, func(matches data.GeneratedCodeMatcher) bool { return matches(path, ext, text) })
}

// withoutMiddle shortens a large text for rules that read its first and last lines.
func withoutMiddle(text []byte) []byte {
	if len(text) <= 4*consideredBytes {
		return text
	}
	return slices.Concat(text[:consideredBytes], text[len(text)-consideredBytes:])
}

// strategies are enry.DefaultStrategies, with the slow ones replaced.
var strategies = []enry.Strategy{
	enry.GetLanguagesByFilename,
	enry.GetLanguagesByShebang,
	enry.GetLanguagesByExtension,
	enry.GetLanguagesByXML,
	enry.GetLanguagesByManpage,
	byHeuristics,
	enry.GetLanguagesByClassifier,
}

func language(path string, text []byte) string {
	candidates := byModeline(withoutMiddle(text))
	text = text[:min(len(text), consideredBytes)]
	for _, strategy := range strategies {
		if len(candidates) == 1 {
			break
		}
		if found := strategy(path, text, candidates); len(found) > 0 {
			candidates = found
		}
	}
	if len(candidates) == 0 {
		return ""
	}
	return candidates[0]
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

// enry's classifier leaves a tie to the order of a map, and ties are common: an empty
// file is scored by priors alone, and many are equal. A nudge far below the weight of any
// token makes the first name in the alphabet win.
func init() {
	const nudge = 1e-7
	for i, name := range slices.Sorted(maps.Keys(data.LanguagesLogProbabilities)) {
		data.LanguagesLogProbabilities[name] -= float64(i) * nudge
	}
}
