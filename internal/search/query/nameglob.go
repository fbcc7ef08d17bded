package query

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// MaxWildcards bounds the * and ? in a glob of names, and in all of a query's ref: terms or repo: terms together, with their choices written out.
// Each may take a step for every byte of every name in scope.
const MaxWildcards = 32

const wildcards = "*?"

// NameGlob matches the names of branches, tags or repositories, whole and in exact case.
// A * stands for any text, slashes too, a ? for one character, and {a,b} for either choice. No name has a * or a ?.
type NameGlob struct {
	// names are the choices that have no wildcard, and patterns are the rest.
	names    map[string]bool
	patterns []string
}

// CompileNameGlob fails only for a glob that is too large.
func CompileNameGlob(glob string) (*NameGlob, error) {
	return compileNameGlob(glob, new(maxNamesWrittenOut))
}

// compileNameGlob takes a room as writeOut does.
func compileNameGlob(glob string, room *int) (*NameGlob, error) {
	choices, err := writeOutChoices(glob, room)
	if err != nil {
		return nil, err
	}
	g := new(NameGlob)
	for _, choice := range choices {
		g.addChoice(choice)
	}
	if g.Wildcards() > MaxWildcards {
		return nil, fmt.Errorf("the glob has more than %d wildcards", MaxWildcards)
	}
	return g, nil
}

// writeOutChoices returns globs with no braces that together match what one does.
func writeOutChoices(glob string, room *int) (choices []string, err error) {
	return writeOut(glob, func(part string) bool { return len(braceSyntax(part)) > 0 }, room)
}

// addChoice takes a glob whose braces have been written out.
func (g *NameGlob) addChoice(choice string) {
	if strings.ContainsAny(choice, wildcards) {
		g.patterns = append(g.patterns, choice)
	} else {
		g.addName(choice)
	}
}

func (g *NameGlob) addName(name string) {
	if g.names == nil {
		g.names = map[string]bool{}
	}
	g.names[name] = true
}

// Wildcards counts those of all its choices. Match takes at most so many steps for each byte of a name, and one lookup.
func (g *NameGlob) Wildcards() (count int) {
	for _, pattern := range g.patterns {
		count += strings.Count(pattern, "*") + strings.Count(pattern, "?")
	}
	return count
}

// Match reports whether the glob matches all of a name.
func (g *NameGlob) Match(name string) bool {
	return g.names[name] || slices.ContainsFunc(g.patterns, func(pattern string) bool { return matchWildcards(pattern, name) })
}

// matchWildcards takes each part between two stars at the first place where it fits, which leaves the most for the others.
func matchWildcards(pattern, name string) bool {
	part, pattern, hasStar := strings.Cut(pattern, "*")
	name, fits := cutPart(name, part)
	for fits && hasStar {
		part, pattern, hasStar = strings.Cut(pattern, "*")
		name, fits = cutLaterPart(name, part, !hasStar)
	}
	return fits && name == ""
}

// cutPart returns what follows a part of a pattern, which has no star, if a name begins with it.
func cutPart(name, part string) (rest string, ok bool) {
	for {
		text, after, hasAny := strings.Cut(part, "?")
		name, ok = strings.CutPrefix(name, text)
		if !ok || !hasAny {
			return name, ok
		}
		if name == "" {
			return "", false
		}
		name, part = withoutFirstRune(name), after
	}
}

// cutLaterPart is cutPart at the first place where the part fits. The last part of a pattern fits only at the end.
func cutLaterPart(name, part string, isLast bool) (rest string, ok bool) {
	text, _, hasAny := strings.Cut(part, "?")
	if isLast && !hasAny {
		return "", strings.HasSuffix(name, text)
	}
	for {
		at := strings.Index(name, text)
		if at < 0 {
			return "", false
		}
		name = name[at:]
		rest, ok = cutPart(name, part)
		if ok && (!isLast || rest == "") {
			return rest, true
		}
		if name == "" {
			return "", false
		}
		name = withoutFirstRune(name)
	}
}

func withoutFirstRune(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}
