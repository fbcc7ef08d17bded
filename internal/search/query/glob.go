package query

import (
	"fmt"
	"iter"
	"maps"
	"regexp/syntax"
	"slices"
	"strings"
)

// isGlob reports whether an unquoted path: value is more than a substring.
func isGlob(value string) bool {
	return strings.HasPrefix(value, "/") || HasWildcard(value)
}

// HasWildcard reports whether a glob has a * or a ?, or braces that make a choice.
func HasWildcard(glob string) bool {
	return strings.ContainsAny(glob, "*?") || len(braceSyntax(glob)) > 0
}

// braceSyntax returns the offsets of the braces and commas that make choices. Braces that
// are unpaired or hold no comma are text, as in a shell: {{name}} is a common folder in templates.
func braceSyntax(glob string) map[int]bool {
	offsets := map[int]bool{}
	// Each open brace has its own offset, and then those of its commas.
	var open [][]int
	for i := range len(glob) {
		last := len(open) - 1
		switch {
		case glob[i] == '{':
			open = append(open, []int{i})
		case glob[i] == ',' && last >= 0:
			open[last] = append(open[last], i)
		case glob[i] == '}' && last >= 0:
			if len(open[last]) > 1 {
				for _, at := range append(open[last], i) {
					offsets[at] = true
				}
			}
			open = open[:last]
		}
	}
	return offsets
}

var braceExprs = map[byte]string{'{': "(?:", ',': "|", '}': ")"}

const (
	// maxGlobChoices bounds the globs that one is written out as.
	maxGlobChoices = 256
	// MaxWrittenOut bounds the bytes that writing out adds to all of a query's globs of paths. The regex parser reads about half of them, at 2 µs each.
	MaxWrittenOut = 4 * MaxLength
	// maxNamesWrittenOut bounds those for all its globs of names, which no parser reads.
	maxNamesWrittenOut = 8 * MaxLength
)

// writeOut returns globs that together match what one does, and of which none mustSplit. It takes the bytes that it writes
// from room, and fails before it has written much more.
func writeOut(glob string, mustSplit func(string) bool, room *int) (choices []string, err error) {
	for waiting := []string{glob}; len(waiting) > 0; waiting = waiting[1:] {
		if !mustSplit(waiting[0]) {
			choices = append(choices, waiting[0])
			continue
		}
		for choice := range firstChoices(waiting[0]) {
			waiting = append(waiting, choice)
			*room -= len(choice)
			if *room < 0 || len(choices)+len(waiting)-1 > maxGlobChoices {
				return nil, fmt.Errorf("the glob has more than %d choices, or is too long with them written out", maxGlobChoices)
			}
		}
	}
	return choices, nil
}

// globPattern translates a glob. One with no wildcard is a prefix, and need not reach the end. room is as for writeOut.
func globPattern(glob string, exactCase bool, room *int) (*Pattern, error) {
	choices, err := writeOut(glob, bracesSplitSyntax, room)
	if err != nil {
		return nil, err
	}
	for i, choice := range choices {
		choices[i] = globExpr(choice)
	}
	expr := "(?:" + strings.Join(choices, "|") + ")"
	if HasWildcard(glob) {
		expr += `\z`
	}
	re, err := syntax.Parse(expr, parseFlags(exactCase)|syntax.DotNL)
	if err != nil {
		return nil, err
	}
	// A path may hold a newline, and a glob is about the whole path.
	return &Pattern{Regexp: re, Multiline: true, form: globbed, source: glob}, nil
}

// bracesSplitSyntax reports whether the meaning of a ** or a / may depend on the choice beside it, as in {a/,b}**/c or {/a,b}/*.
// Other choices become a regex's, which is far smaller than writing them out.
func bracesSplitSyntax(glob string) bool {
	for at := range braceSyntax(glob) {
		before, after := glob[:at], glob[at+1:]
		startsChoice := glob[at] != '}'
		switch {
		case strings.HasPrefix(after, "**"), strings.HasSuffix(before, "**"):
			return true
		case glob[0] == '{' && startsChoice && strings.IndexAny(after, "/,}") == 0:
			return true
		}
	}
	return false
}

// firstChoices gives a glob for each choice of the first braces.
func firstChoices(glob string) iter.Seq[string] {
	offsets := slices.Sorted(maps.Keys(braceSyntax(glob)))
	var own []int
	depth := 0
	for _, at := range offsets {
		if glob[at] == '{' {
			depth++
		}
		if depth == 1 {
			own = append(own, at)
		}
		if glob[at] == '}' {
			depth--
		}
		if depth == 0 {
			break
		}
	}
	before, after := glob[:own[0]], glob[own[len(own)-1]+1:]
	return func(yield func(string) bool) {
		for i := 1; i < len(own); i++ {
			if !yield(before + glob[own[i-1]+1:own[i]] + after) {
				return
			}
		}
	}
}

func globExpr(glob string) string {
	var b strings.Builder
	rest, anchored := strings.CutPrefix(glob, "/")
	if anchored {
		b.WriteString(`\A`)
	} else if strings.HasPrefix(rest, "**/") {
		b.WriteString(`(?:\A|/)`) // Any folders may come first, but no part of a name.
		rest = rest[len("**/"):]
	}
	braces := braceSyntax(rest)
	for at := 0; at < len(rest); {
		length, expr := nextGlobPart(rest, at, braces)
		b.WriteString(expr)
		at += length
	}
	return b.String()
}

// nextGlobPart translates the wildcard, brace or run of text at an offset.
func nextGlobPart(glob string, at int, braces map[int]bool) (length int, expr string) {
	rest := glob[at:]
	folderStart := at == 0 || glob[at-1] == '/'
	switch {
	case braces[at]:
		return 1, braceExprs[glob[at]]
	case folderStart && strings.HasPrefix(rest, "**/"):
		return 3, `(?:.*/)?`
	case strings.HasPrefix(rest, "**"):
		return 2, `.*`
	case rest[0] == '*':
		return 1, `[^/]*`
	case rest[0] == '?':
		return 1, `[^/]`
	}
	for length < len(rest) && rest[length] != '*' && rest[length] != '?' && !braces[at+length] {
		length++
	}
	return length, literalRegexp(rest[:length], syntax.Perl).String()
}
