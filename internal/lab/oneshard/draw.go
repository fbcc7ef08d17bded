package oneshard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/queries"
)

// Query is patterns that a file must all match, in its content or its path, and perhaps a filter.
type Query struct {
	Class string
	// User is who asks. Without one, the caller has no token.
	User  string
	Terms []queries.Query
	// At most one of these is set.
	Language, Extension string
	// Text, if set, is the query as it was typed. The rest is then empty.
	Text string `json:",omitzero"`
	// View, if set, is the encoded view that a catalog gave for Text. It has the caller's reader lists, and the scope's id.
	View []byte `json:",omitzero"`
	// IsScoped says that Text names an owner, whose few files give a sample no cut-off.
	IsScoped bool `json:",omitzero"`
}

func (q Query) String() string {
	if q.Text != "" {
		return q.Text
	}
	var parts []string
	for _, term := range q.Terms {
		parts = append(parts, term.String())
	}
	if q.Language != "" {
		parts = append(parts, "lang:"+q.Language)
	}
	if q.Extension != "" {
		parts = append(parts, "path:*"+q.Extension)
	}
	return strings.Join(parts, " ")
}

// key tells apart queries that may have different answers.
func (q Query) key() string { return q.User + ": " + q.String() }

// Typed returns some texts as members' queries.
func Typed(texts []string) []Query {
	list := make([]Query, len(texts))
	for i, text := range texts {
		list[i] = Query{Class: "typed", User: member(uint64(i)), Text: text}
	}
	return list
}

// style is a way of typing a query that package queries lacks. It makes the terms from a match of its pattern.
type style struct {
	class string
	in    *regexp.Regexp
	terms func(match []string) []queries.Query
}

func oneRegex(pattern string) []queries.Query {
	return []queries.Query{{Pattern: pattern, Regex: true}}
}

var styles = []style{
	{"and", regexp.MustCompile(`\b([A-Za-z]{5,20})\b[^\n]*\n[^\n]*?\b([A-Za-z]{5,20})\b`), func(m []string) []queries.Query {
		return []queries.Query{{Pattern: m[1]}, {Pattern: m[2]}}
	}},
	{"definition", regexp.MustCompile(`\b(func|def|class|fn|function|struct|interface) ([A-Za-z_]\w{3,40})\b`), func(m []string) []queries.Query {
		return oneRegex(m[1] + `\s+` + m[2])
	}},
	{"whole_word", regexp.MustCompile(`\b[A-Za-z]{4,20}\b`), func(m []string) []queries.Query {
		return oneRegex(`\b` + m[0] + `\b`)
	}},
	{"dot_star", regexp.MustCompile(`\b([A-Za-z]{4,20})\b[^\n]*?\b([A-Za-z]{4,20})\b`), func(m []string) []queries.Query {
		return oneRegex(m[1] + `.*` + m[2])
	}},
}

var (
	languages  = []string{"Go", "Python", "Java", "Ruby", "Rust", "PHP", "JavaScript", "C"}
	extensions = []string{".go", ".py", ".java", ".c", ".h", ".js", ".ts", ".md"}
)

// Mix gives some classes a percentage of all queries. The other classes divide the rest as usual.
type Mix map[string]int

// Mixes has the ordinary mix, and that of coding agents, who ask far more alternations and regexes with .* than people do.
var Mixes = map[string]Mix{"ordinary": nil, "agents": {queries.Alternation: 29, "dot_star": 11}}

// nextClass returns one of the mix's classes, or "" for any other.
func (m Mix) nextClass(random *rand.Rand) string {
	if len(m) == 0 {
		return ""
	}
	drawn := random.IntN(100)
	for _, class := range slices.Sorted(maps.Keys(m)) {
		drawn -= m[class]
		if drawn < 0 {
			return class
		}
	}
	return ""
}

// drawTerms draws until a query has the class that is next.
func (m Mix) drawTerms(random *rand.Rand, sampler *queries.Sampler, texts queries.Source) (Query, error) {
	const tries = 10_000
	class := m.nextClass(random)
	for range tries {
		q := drawTerms(random, sampler, texts)
		if _, isListed := m[q.Class]; q.Class == class || class == "" && !isListed {
			return q, nil
		}
	}
	return Query{}, fmt.Errorf("the texts give no query of the class %q", class)
}

// Draw returns n ordinary queries. Only common words repeat. In the ordinary mix, a fifth are in the styles above, and the rest in
// the classes of package queries. A quarter of all have a filter. One in 100 is the large reader's, and the rest are members'.
func Draw(seed uint64, mix Mix, texts queries.Source, n int) ([]Query, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	sampler, err := queries.NewSampler(random, texts)
	if err != nil {
		return nil, err
	}
	list, seen := make([]Query, 0, n), map[string]bool{}
	for len(list) < n {
		q, err := mix.drawTerms(random, sampler, texts)
		if err != nil {
			return nil, err
		}
		q.User = member(random.Uint64())
		if random.IntN(100) == 0 {
			q.User = LargeReader
		}
		switch random.IntN(8) {
		case 0:
			q.Language = pick(random, languages)
		case 1:
			q.Extension = pick(random, extensions)
		}
		// Common words are few, and must repeat if they are to keep their share.
		if mayRepeat := q.Class == queries.CommonIdent || q.Class == queries.Short; mayRepeat || !seen[q.String()] {
			seen[q.String()] = true
			list = append(list, q)
		}
	}
	return list, nil
}

func drawTerms(random *rand.Rand, sampler *queries.Sampler, texts queries.Source) Query {
	const tries, sample = 50, 4 << 10
	if random.IntN(5) == 0 {
		s := pick(random, styles)
		for range tries {
			text := texts(random)
			text = text[random.IntN(len(text)):]
			if found := s.in.FindAllStringSubmatch(string(text[:min(len(text), sample)]), 4); len(found) > 1 {
				return Query{Class: s.class, Terms: s.terms(pick(random, found[1:]))} // The first may begin inside a word.
			}
		}
	}
	term := sampler.Ordinary(random, texts)
	return Query{Class: term.Class, Terms: []queries.Query{term}}
}
