package query

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

// The edges of a whole word, spelled as ripgrep spells them. Go's \b won't do: it knows only ASCII, and needs a word on one side.
const (
	// WordStart matches where no letter, digit, mark or _ comes before, and WordEnd where none follows.
	// Go's parser refuses \y, so a server that doesn't know them gives an error, and not an empty answer.
	WordStart = `\y{start-half}`
	WordEnd   = `\y{end-half}`
)

// edgeGroups names the empty groups that stand for the edges while Go's parser reads a regex.
var edgeGroups = map[string]string{WordStart: "start_half", WordEnd: "end_half"}

// WholeWords rewrites a query so that each literal and regex that is looked for in files matches only as whole words, as grep -w does.
func WholeWords(src string) (string, error) {
	d, err := NewDraft(src)
	if err != nil {
		return "", err
	}
	for i, t := range d.tokens {
		if t.Kind != TokenTerm || t.Qualifier != "" && t.Qualifier != "content" || t.Value == "" {
			continue
		}
		word := sourceOfLiteral(literalRegexp(t.Value, syntax.Perl))
		if t.Form == Slashed {
			if _, err := parseRegex(t.Value, parseFlags(true)); err != nil {
				continue // Searching will say what is wrong with it as it was typed.
			}
			word = asGroup(t.Value)
		}
		source := WordStart + word + WordEnd
		qualifier := t.text[:t.ValueAt-t.At]
		t.Form, t.Value, t.text = Slashed, source, qualifier+"/"+source+"/"
		d.tokens[i] = t
	}
	return d.Text()
}

var literalEscaper = strings.NewReplacer("/", `\/`, "\n", `\n`, "path:", `path\:`)

// sourceOfLiteral writes what literalRegexp has made. Its own String would set flags, and so override case:.
func sourceOfLiteral(re *syntax.Regexp) string {
	var parts []string
	for _, sub := range re.Sub {
		parts = append(parts, sourceOfLiteral(sub))
	}
	switch re.Op {
	case syntax.OpConcat:
		return strings.Join(parts, "")
	case syntax.OpAlternate:
		return "(?:" + strings.Join(parts, "|") + ")"
	default:
		return literalEscaper.Replace(regexp.QuoteMeta(string(re.Rune)))
	}
}

// asGroup lets a regex stand between others. That takes an end to its \Q, and escapes for the slashes of a URL.
func asGroup(source string) string {
	var parts []string
	for part := range regexParts(source) {
		switch {
		case part == "/":
			part = `\/`
		case strings.HasPrefix(part, `\Q`) && !strings.HasSuffix(part, `\E`):
			part += `\E`
		}
		parts = append(parts, part)
	}
	return "(?:" + strings.Join(parts, "") + ")"
}

// markEdges turns the groups of edgeGroups into nodes like \b, whose Name is WordStart or WordEnd.
// Each has a line's end or no word on one side, which is all that a plan takes from \b.
func markEdges(re *syntax.Regexp) {
	for edge, group := range edgeGroups {
		if re.Op == syntax.OpCapture && re.Name == group && re.Sub[0].Op == syntax.OpEmptyMatch {
			*re = syntax.Regexp{Op: syntax.OpWordBoundary, Name: edge}
		}
	}
	for _, sub := range re.Sub {
		markEdges(sub)
	}
}

// HasWordEdges reports whether a regex holds a WordStart or a WordEnd.
func HasWordEdges(re *syntax.Regexp) bool {
	return re.Op == syntax.OpWordBoundary && re.Name != "" || slices.ContainsFunc(re.Sub, HasWordEdges)
}
