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
}

// classAmong gives exact, the class after it, or rank.Other.
func (q *modelQuery) classAmong(names []string, text string, exact rank.Class) rank.Class {
	switch {
	case slices.Contains(names, text):
		return exact
	case q.ranking.Has(exact+1) && slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, text) }):
		return exact + 1
	}
	return rank.Other
}

// definitions returns those of a file that a symbol: term matches, or that another term names and covers.
func (q *modelQuery) definitions(p *modelPlace, term int) (wanted []modelDefinition) {
	key := definitionsKey{p.id, symbols.GrammarOf(p.class.Language), term}
	if known, ok := q.wanted[key]; ok {
		return known
	}
	content := q.contents[p.id].Bytes
	for _, d := range symbols.Find(key.grammar, content, nil) {
		name := string(content[d.Start:d.End])
		class := q.classAmong(q.ranking.Terms[term].Defined, name, rank.DefinesExactly)
		lineStart := bytes.LastIndexByte(content[:d.Start], '\n') + 1
		line, _, _ := bytes.Cut(content[lineStart:], []byte("\n"))
		covers := func(match []int) bool { return lineStart+match[0] <= d.Start && d.End <= lineStart+match[1] }
		isWanted := class != rank.Other && slices.ContainsFunc(q.regexps[term].FindAllIndex(line, -1), covers)
		if q.Terms[term].Kind == query.Symbol {
			isWanted = q.regexps[term].MatchString(name)
		}
		if isWanted {
			wanted = append(wanted, modelDefinition{uint32(bytes.Count(content[:d.Start], []byte("\n")) + 1), class})
		}
	}
	q.wanted[key] = wanted
	return wanted
}

var wordPattern = regexp.MustCompile(`\w+`)

func (q *modelQuery) classOfWords(id blob.ID, term int) rank.Class {
	class := rank.Other
	for line := range bytes.Lines(q.contents[id].Bytes) {
		line = bytes.TrimSuffix(line, []byte("\n"))
		for _, match := range q.regexps[term].FindAllIndex(line, -1) {
			for _, word := range wordPattern.FindAllIndex(line, -1) {
				if match[0] <= word[0] && word[1] <= match[1] {
					class = min(class, q.classAmong(q.ranking.Terms[term].Words, string(line[word[0]:word[1]]), rank.WordExactly))
				}
			}
		}
	}
	return class
}

// ownClass is the class that a location has by its language and path.
func (q *modelQuery) ownClass(p *modelPlace) rank.Class {
	class := rank.Other
	for term, names := range q.ranking.Terms {
		if q.view.ByTierOnly || len(names.Defined) == 0 {
			continue
		}
		for _, d := range q.definitions(p, term) {
			class = min(class, d.class)
		}
		for name := path.Base(p.path); name != ""; name = name[:max(0, strings.LastIndexByte(name, '.'))] {
			class = min(class, q.classAmong(names.Files, name, rank.NamedExactly))
		}
	}
	return class
}

func (q *modelQuery) rank(p *modelPlace) scan.Rank {
	class := q.ownClass(p)
	if class != rank.Other || q.view.ByTierOnly || q.ranking.Words == nil {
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
	shown := modelDefinition{class: rank.Classes}
	for i, term := range q.Terms {
		isSymbol := term.Kind == query.Symbol
		if !term.Positive || !term.Kind.ReadsContent() || !isSymbol && (unranked || q.view.ByTierOnly) {
			continue
		}
		for _, d := range q.definitions(best, i) {
			hit.lines, hit.defining = append(hit.lines, d.line), append(hit.defining, d.line)
			if d.class < shown.class || d.class == shown.class && d.line < shown.line {
				shown = d
			}
		}
	}
	if !unranked {
		hit.mustShow = shown.line
	}
}
