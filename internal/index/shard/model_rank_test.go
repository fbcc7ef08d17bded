package shard

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// The model of rank takes a query's names from package rank, and definitions from package symbols. It works out the rest itself.

// modelDefinition is a definition that a term wants.
type modelDefinition struct {
	line  uint32
	class rank.Class
}

type definitionsKey struct {
	id      blob.ID
	grammar symbols.Grammar
	term    int
	// path is set for a qualified name, which a module may own.
	path string
}

// classAmong gives exact, its like in any case, or rank.Other.
func (q *modelQuery) classAmong(names []string, text string, exact rank.Class, ignoresCase bool) rank.Class {
	switch {
	case slices.Contains(names, text):
		return exact
	case ignoresCase && slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, text) }):
		return exact.AnyCase()
	}
	return rank.Other
}

// definitions returns those of a file that a symbol: term matches, or that another term names and covers.
func (q *modelQuery) definitions(p *modelPlace, term int) (wanted []modelDefinition) {
	key, qualified := definitionsKey{id: p.id, grammar: symbols.GrammarOf(p.class.Language), term: term}, q.Terms[term].Qualified
	if qualified != nil {
		key.path = p.path
	}
	if known, ok := q.wanted[key]; ok {
		return known
	}
	content := q.contents[p.id].Bytes
	found := symbols.Find(key.grammar, content, nil)
	for i, owners := range symbols.OwnersOf(key.grammar, content, found) {
		d := found[i]
		name, exact := string(content[d.Start:d.End]), rank.DefinesMinorExactly
		if d.IsMajor() {
			exact = rank.DefinesExactly
		}
		class := q.classAmong(q.ranking.Terms[term].Defined, name, exact, q.Terms[term].Pattern.IgnoresCase())
		lineStart := bytes.LastIndexByte(content[:d.Start], '\n') + 1
		line, _, _ := bytes.Cut(content[lineStart:], []byte("\n"))
		if q.Terms[term].Pattern.Multiline {
			lineStart, line = 0, content
		}
		covers := func(match []int) bool { return lineStart+match[0] <= d.Start && d.End <= lineStart+match[1] }
		isWanted := class != rank.Other && slices.ContainsFunc(q.regexps[term].FindAllIndex(line, -1), covers)
		if q.Terms[term].Kind == query.Symbol {
			isWanted = q.regexps[term].MatchString(name)
		}
		if isWanted && qualified != nil {
			class, isWanted = q.classIfOwned(p, qualified, owners, class)
		}
		if isWanted {
			wanted = append(wanted, modelDefinition{uint32(bytes.Count(content[:d.Start], []byte("\n")) + 1), class})
		}
	}
	q.wanted[key] = wanted
	return wanted
}

func (q *modelQuery) classIfOwned(p *modelPlace, name *query.QualifiedName, owners symbols.Owners, class rank.Class) (rank.Class, bool) {
	is := func(typed string, exact bool) func([]byte) bool {
		return func(name []byte) bool {
			return string(name) == typed || !exact && strings.EqualFold(string(name), typed)
		}
	}
	inPath := func(is func([]byte) bool) bool {
		return symbols.IsModuleOf(symbols.GrammarOf(p.class.Language), []byte(p.path), is)
	}
	owns := func(is func([]byte) bool) bool { return owners.Include(is) || owners.InModule() && inPath(is) }
	earlier := is(name.Earlier, q.ExactCase)
	switch {
	case !owns(is(name.Owner, q.ExactCase)):
		return rank.Other, false
	case name.Earlier != "" && (owners.IncludeAtAnyDepth(earlier) || inPath(earlier)):
		return rank.Meant, true
	case owns(is(name.Owner, true)):
		return class, true
	}
	return class.AnyCase(), true
}

// joinedDefinitions returns those of the name that the query's words make.
func (q *modelQuery) joinedDefinitions(p *modelPlace) (wanted []modelDefinition) {
	if len(q.ranking.Joined.Defined) == 0 {
		return nil
	}
	content := q.contents[p.id].Bytes
	for _, d := range symbols.Find(symbols.GrammarOf(p.class.Language), content, nil) {
		class := map[bool]rank.Class{true: rank.Meant, false: rank.MeantMinor}[d.IsMajor()]
		if q.classAmong(q.ranking.Joined.Defined, string(content[d.Start:d.End]), class, !q.ExactCase) == class {
			wanted = append(wanted, modelDefinition{uint32(bytes.Count(content[:d.Start], []byte("\n")) + 1), class})
		}
	}
	return wanted
}

var wordPattern = regexp.MustCompile(`[\pL\p{Nd}\pM_]+`)

func (q *modelQuery) classOfWords(id blob.ID, term int) rank.Class {
	if q.Terms[term].Pattern.Multiline {
		return q.classOfWordsIn(q.contents[id].Bytes, term)
	}
	class := rank.Other
	for line := range bytes.Lines(q.contents[id].Bytes) {
		class = min(class, q.classOfWordsIn(bytes.TrimSuffix(line, []byte("\n")), term))
	}
	return class
}

func (q *modelQuery) classOfWordsIn(line []byte, term int) rank.Class {
	class, matches := rank.Other, q.regexps[term].FindAllIndex(line, -1)
	if len(matches) == 0 {
		return class
	}
	for _, word := range wordPattern.FindAllIndex(line, -1) {
		for _, match := range matches {
			if match[0] <= word[0] && word[1] <= match[1] {
				own := q.classAmong(q.ranking.Terms[term].Words, string(line[word[0]:word[1]]), rank.WordExactly, q.Terms[term].Pattern.IgnoresCase())
				class = min(class, own)
			}
		}
	}
	return class
}

// ownClass is the class that a location has by its language and path.
func (q *modelQuery) ownClass(p *modelPlace) rank.Class {
	class := rank.Other
	byFileName := func(names []string, exact rank.Class, ignoresCase bool) {
		for name := path.Base(p.path); name != ""; name = name[:max(0, strings.LastIndexByte(name, '.'))] {
			class = min(class, q.classAmong(names, name, exact, ignoresCase))
		}
	}
	byFileName(q.ranking.Joined.Files, rank.MeantNamed, !q.ExactCase)
	for _, d := range q.joinedDefinitions(p) {
		class = min(class, d.class)
	}
	for term, names := range q.ranking.Terms {
		if len(names.Defined) == 0 {
			continue
		}
		for _, d := range q.definitions(p, term) {
			class = min(class, d.class)
		}
		byFileName(names.Files, rank.NamedExactly, q.Terms[term].Pattern.IgnoresCase())
	}
	return class
}

func (q *modelQuery) rank(p *modelPlace) scan.Rank {
	class := q.ownClass(p)
	if class > rank.Phrase && q.phrase != nil && q.phrase.Match(q.contents[p.id].Bytes) {
		class = rank.Phrase
	}
	if class != rank.Other || q.ranking.Words == nil {
		return scan.RankOf(class, q.tier(p))
	}
	if _, ok := q.wordClasses[p.id]; !ok {
		all := q.ranking.Words.Eval(func(term int) query.Tri {
			return map[rank.Class]query.Tri{rank.WordExactly: query.Yes, rank.Word: query.Maybe}[q.classOfWords(p.id, term)]
		})
		q.wordClasses[p.id] = map[query.Tri]rank.Class{query.Yes: rank.WordExactly, query.Maybe: rank.Word, query.No: rank.Other}[all]
	}
	return scan.RankOf(q.wordClasses[p.id], q.tier(p))
}

// addDefinitions gives a hit the definitions in the language of its best location.
func (q *modelQuery) addDefinitions(hit *modelHit, best *modelPlace, unranked bool) {
	var wanted []modelDefinition
	if !unranked {
		wanted = q.joinedDefinitions(best)
	}
	for i, term := range q.Terms {
		isSymbol := term.Kind == query.Symbol
		if !slices.Contains(hit.terms, i) || !term.Kind.ReadsContent() || !isSymbol && unranked {
			continue
		}
		wanted = append(wanted, q.definitions(best, i)...)
	}
	for _, d := range wanted {
		hit.lines, hit.defining = append(hit.lines, d.line), append(hit.defining, d.line)
	}
}
