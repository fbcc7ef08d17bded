package queries

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/corpus"
)

// Source returns the text of a random file.
type Source func(*rand.Rand) []byte

const (
	// surveyFiles is enough to tell a name in 1 of 300 files from a rare one.
	surveyFiles = 4000
	// In the fixed list, common names are in 0.3% of files or more, and short words in about 3% or more.
	commonRarity = 300
	shortRarity  = 30
	// maxText keeps a draw quick when it lands on a huge file.
	maxText = 32 << 10
	// maxDraws is how many files are tried for a class before giving it up.
	maxDraws = 50
)

// Sampler makes fresh queries, with the fixed list's shares of classes and of case rules.
// It is safe for concurrent use.
type Sampler struct {
	ordinary, weak       []Query
	files                map[string]int // of the survey, for words in more than one
	common, short, plain []string
}

// NewSampler surveys a source, to learn which words are common.
func NewSampler(random *rand.Rand, source Source) (*Sampler, error) {
	s := &Sampler{ordinary: Where(Fixed(), Query.Ordinary), weak: Where(Fixed(), Query.Weak), files: map[string]int{}}
	for range surveyFiles {
		for _, word := range distinctWords(head(source(random))) {
			s.files[word]++
		}
	}
	maps.DeleteFunc(s.files, func(_ string, files int) bool { return files == 1 })
	for _, word := range slices.Sorted(maps.Keys(s.files)) {
		switch letters := strings.IndexFunc(word, func(r rune) bool { return r < 'A' || r == '_' }) < 0; {
		case s.files[word] < surveyFiles/commonRarity:
		case corpus.IsCompound(word) && len(word) >= 6:
			s.common = append(s.common, word)
		case letters && len(word) <= 4 && s.files[word] >= surveyFiles/shortRarity:
			s.short = append(s.short, word)
		case letters && len(word) >= 4 && word == strings.ToLower(word):
			s.plain = append(s.plain, word)
		}
	}
	if len(s.common) == 0 || len(s.short) == 0 || len(s.plain) == 0 {
		return nil, errors.New("the files have too few words in common to sample queries from")
	}
	return s, nil
}

func head(text []byte) []byte {
	text = text[:min(len(text), maxText)]
	if bytes.IndexByte(text, 0) >= 0 {
		return nil
	}
	return text
}

// distinctWords returns the words of 3 to 50 characters, in their first order.
func distinctWords(text []byte) []string {
	var words []string
	seen := map[string]bool{}
	for _, word := range corpus.Words(text) {
		if len(word) >= 3 && len(word) <= 50 && !seen[string(word)] {
			words = append(words, string(word))
			seen[words[len(words)-1]] = true
		}
	}
	return words
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// Weak returns a weak regex. Those of the fixed list suit any code.
func (s *Sampler) Weak(random *rand.Rand) Query { return pick(random, s.weak) }

// Ordinary returns an ordinary query, whose rarer terms come from the source.
// If the source has nothing of the class that was drawn, it is an absent literal.
func (s *Sampler) Ordinary(random *rand.Rand, source Source) Query {
	q := pick(random, s.ordinary)
	q.Pattern = ""
	switch q.Class {
	case CommonIdent:
		q.Pattern = pick(random, s.common)
	case Short:
		q.Pattern = pick(random, s.short)
	}
	for draws := 0; q.Pattern == "" && q.Class != Absent && draws < maxDraws; draws++ {
		q.Pattern = s.fromFile(random, q.Class, head(source(random)))
	}
	if q.Pattern == "" {
		words := []string{pick(random, s.plain), pick(random, s.plain), pick(random, s.plain)}
		q.Class, q.Regex, q.Pattern = Absent, false, pick(random, []string{camel(words), strings.Join(words, "_"), strings.Join(words, " ")})
	}
	return q
}

// Sample returns n ordinary queries.
func (s *Sampler) Sample(random *rand.Rand, source Source, n int) []Query {
	list := make([]Query, n)
	for i := range list {
		list[i] = s.Ordinary(random, source)
	}
	return list
}

// fromFile returns a pattern of a class, or "" if the text offers none.
func (s *Sampler) fromFile(random *rand.Rand, class string, text []byte) string {
	if class == Phrase {
		return phrase(random, text)
	}
	names := slices.DeleteFunc(distinctWords(text), func(word string) bool { return len(word) < 8 || !corpus.IsCompound(word) })
	if class == Alternation {
		return alternation(random, names)
	}
	names = slices.DeleteFunc(names, func(word string) bool { return len(word) < 10 || s.files[word] > 0 })
	switch {
	case len(names) == 0:
		return ""
	case class == RegexStrong:
		return around(random, text, pick(random, names))
	}
	return pick(random, names)
}

// message is the start of a string of three to five words, such as an error's.
var message = regexp.MustCompile(`"([A-Za-z][a-z]+(?: [A-Za-z]{2,}){2,4})`)

func phrase(random *rand.Rand, text []byte) string {
	found := message.FindAllSubmatch(text, -1)
	if len(found) == 0 {
		return ""
	}
	return string(pick(random, found)[1])
}

// around returns a regex for a name as it is used in the text: a call, a definition, an assignment.
func around(random *rand.Rand, text []byte, name string) string {
	at := bytes.Index(text, []byte(name))
	before := strings.Fields(string(text[bytes.LastIndexByte(text[:at], '\n')+1 : at]))
	after := bytes.TrimLeft(text[at+len(name):], " \t")
	switch {
	case bytes.HasPrefix(after, []byte("(")) && random.IntN(2) == 0:
		return `\b` + name + `\s*\(`
	case bytes.HasPrefix(after, []byte("(")):
		return name[:len(name)*3/4] + `\w*\(`
	case bytes.HasPrefix(after, []byte("=")):
		return name + `\s*=[^=]`
	case len(before) == 0 || strings.ContainsFunc(before[0], func(r rune) bool { return r > '~' }):
		return `^\s*` + name + `\b`
	case len(before) == 1:
		return regexp.QuoteMeta(before[0]) + `\s*` + name + `\b`
	}
	return regexp.QuoteMeta(before[0]) + `\s.*` + name
}

func alternation(random *rand.Rand, names []string) string {
	n := 3 + random.IntN(3)
	if len(names) < n {
		return ""
	}
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	parts := strings.Fields(strings.ToLower(strings.ReplaceAll(hump.ReplaceAllString(names[0], "$1 $2"), "_", " ")))
	switch form := random.IntN(5); {
	case form == 0:
		return `\b(` + strings.Join(names[:n], "|") + `)\b`
	case form == 1 && len(parts) >= 2:
		snake := strings.Join(parts, "_")
		return camel(parts) + "|" + snake + "|" + strings.ToUpper(snake)
	case form == 2 && len(parts) >= 2 && len(parts[0]) >= 3:
		return fmt.Sprintf("%s.*%s|%s|%s", parts[0], parts[1], names[1], names[2])
	}
	return strings.Join(names[:n], "|")
}

var hump = regexp.MustCompile(`([a-z])([A-Z])`)

func camel(words []string) string {
	name := words[0]
	for _, word := range words[1:] {
		name += strings.ToUpper(word[:1]) + word[1:]
	}
	return name
}

// FromRepo is the source of a generated repository's own files.
func FromRepo(c *corpus.Corpus, repo *corpus.Repo) Source {
	return func(random *rand.Rand) []byte {
		blob := repo.File(random.IntN(repo.OwnLen())).Blob
		blob.Size = min(blob.Size, maxText) // A shorter blob is the start of the longer one.
		return c.Append(nil, blob)
	}
}

// FromCorpus is the source of a generated corpus's files, but for vendored ones.
func FromCorpus(c *corpus.Corpus) Source {
	return func(random *rand.Rand) []byte {
		for {
			// Taking every repository alike would draw mostly from the tiny ones.
			if repo := c.Repo(random.IntN(c.Repos)); random.IntN(c.MeanFiles) < repo.OwnLen() {
				return FromRepo(c, repo)(random)
			}
		}
	}
}
