package githubapi

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/query"
)

// The API's syntax is nearly Spur's. It has a few more qualifiers, and some that are repeated mean either. And gh puts each
// argument that has a space or a quotation mark in Go's quotes: all of it, or all after its first colon.

var (
	// quotedRegexEnd matches a regex that gh has quoted from its first colon on, as in /key:" \\d+/".
	quotedRegexEnd = regexp.MustCompile(`(?:^|\s)/[^:]*:("(?:[^"\\]|\\.)*/")(?:\s|$)`)
	// gitHubQualifier matches those that Spur reads as text. With no value, as in YAML, or with two colons, they stay text.
	gitHubQualifier = regexp.MustCompile(`(?s)^(-?)(extension|filename|in|size|fork):([^:].*)$`)
)

// term is a token of the query, in Spur's language.
type term struct {
	query.Token
	// text is "" for one that is dropped.
	text string
	// kind is the same for qualifiers that mean either if they are repeated, and "" for all else.
	kind string
	// space is what came before it.
	space string
}

// translation is a query while it is rewritten.
type translation struct {
	terms []term
	// inFile and inPath say where in: has text looked for.
	inFile, inPath bool
}

// translate returns a query in Spur's language, or an *api.Error.
func translate(typed string) (string, error) {
	parsed, err := advice.Parse(unquoteRegexEnds(typed))
	if err != nil {
		return "", err
	}
	var tr translation
	end := 0
	for _, t := range parsed.Tokens[:len(parsed.Tokens)-1] {
		next := term{Token: t, text: parsed.Source[t.At:t.End], space: parsed.Source[end:t.At]}
		if t.Kind == query.TokenTerm {
			if err := tr.read(&next); err != nil {
				return "", err
			}
		}
		tr.terms, end = append(tr.terms, next), t.End
	}
	return tr.write(), nil
}

func unquoteRegexEnds(typed string) string {
	if len(typed) > query.MaxLength {
		return typed
	}
	return quotedRegexEnd.ReplaceAllStringFunc(typed, func(found string) string {
		start, quoted, _ := strings.Cut(found, ":")
		if end, ok := unquoted(strings.TrimSpace(quoted)); ok && endsWithRegex(start+":"+end) {
			return start + ":" + end + " "
		}
		return found
	})
}

// unquoted returns what gh has put in quotes. ok is false if it wouldn't have, and so the quotes are the user's.
func unquoted(text string) (value string, ok bool) {
	value, err := strconv.Unquote(text)
	return value, err == nil && text[0] == '"' && strings.ContainsAny(value, " \"\t\r\n")
}

// endsWithRegex reports whether a text's last term is a valid regex. It is false for /* a comment */.
func endsWithRegex(text string) bool {
	parsed, err := query.Parse(text)
	return err == nil && parsed.Tokens[len(parsed.Tokens)-2].Form == query.Slashed
}

// asValue writes what gh has quoted as a regex, if it is one, and otherwise as a literal.
func asValue(value string) string {
	if parsed, err := query.Parse(value); err == nil && len(parsed.Tokens) == 2 && parsed.Tokens[0].IsText() && endsWithRegex(value) {
		return value
	}
	return query.Quote(value)
}

// read rewrites a term, but for the place in which text is looked for.
func (tr *translation) read(t *term) error {
	if parts := gitHubQualifier.FindStringSubmatch(t.text); parts != nil && t.IsWord() {
		t.Qualifier, t.Negated = parts[2], parts[1] != ""
		value, err := strconv.Unquote(parts[3])
		if err != nil {
			value = parts[3]
		}
		return tr.readQualifier(t, value)
	}
	before, written := t.text[:t.ValueAt-t.At], t.text[t.ValueAt-t.At:]
	if value, ok := unquoted(written); ok {
		t.text = before + asValue(value)
	} else if start, quoted, _ := strings.Cut(written, ":"); t.IsWord() {
		if end, ok := unquoted(quoted); ok {
			t.text = query.Quote(start + ":" + end)
		}
	}
	switch t.Qualifier {
	case "repo", "org", "user":
		t.kind = "scope"
	case "language", "lang":
		t.kind = "language"
	case "path":
		if written == "/" {
			t.text = before + `/^[^\/]+$/` // GitHub's way to name the root alone.
		}
	}
	return nil
}

func (tr *translation) readQualifier(t *term, value string) error {
	escaped := strings.ReplaceAll(regexp.QuoteMeta(value), "/", `\/`)
	switch t.kind = t.Qualifier; t.Qualifier {
	case "extension":
		t.text = t.Sign() + `path:/\.` + strings.TrimPrefix(escaped, `\.`) + `$/`
	case "filename":
		name := strings.NewReplacer(`\*`, `[^\/]*`, `\?`, `[^\/]`).Replace(escaped)
		if !strings.Contains(value, ".") {
			name += `(\.[^\/]*)?` // It may leave out the extension.
		}
		t.text = t.Sign() + `path:/(^|\/)` + name + `$/`
	case "fork":
		text, isKnown := map[string]string{"true": "", "only": "is:fork", "false": "-is:fork"}[value]
		if !isKnown || t.Negated {
			return api.Errorf(api.CodeInvalidQuery, "To search for the text, put it in quotes.", "fork: takes true, false or only")
		}
		t.text, t.kind = text, ""
	case "in":
		for place := range strings.SplitSeq(value, ",") {
			if place != "file" && place != "path" || t.Negated {
				return api.Errorf(api.CodeInvalidQuery, "To search for the text, put it in quotes.", "in: takes file, path or both")
			}
			tr.inFile, tr.inPath = tr.inFile || place == "file", tr.inPath || place == "path"
		}
		t.text, t.kind = "", ""
	default:
		return api.Errorf(api.CodeInvalidQuery, "Leave it out. To search for the text, put it in quotes.", "Spur can't filter by size:")
	}
	return nil
}

// write lifts the qualifiers that apply to the whole query to its end, where those of one kind are joined by OR.
func (tr *translation) write() string {
	var rest strings.Builder
	var kinds, others []string
	either := map[string][]string{}
	lifted, hasOr := tr.outerQualifiers()
	for i, t := range tr.terms {
		switch isLifted := slices.Contains(lifted, i); {
		case !isLifted:
			rest.WriteString(t.space + tr.placed(t))
		case t.kind == "" || t.Negated:
			others = append(others, t.text)
		default:
			if either[t.kind] == nil {
				kinds = append(kinds, t.kind)
			}
			either[t.kind] = append(either[t.kind], t.text)
		}
	}
	parts := []string{rest.String()}
	if hasOr && len(lifted) > 0 {
		parts[0] = "( " + parts[0] + " )"
	}
	for _, kind := range kinds {
		parts = append(parts, anyOf(either[kind]))
	}
	parts = slices.DeleteFunc(append(parts, others...), func(part string) bool { return part == "" })
	return strings.TrimSpace(strings.Join(parts, " "))
}

func anyOf(terms []string) string {
	if len(terms) == 1 {
		return terms[0]
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}

// outerQualifiers returns those that are in no group and beside no operator, and whether the query has an OR that is in no group.
//
// gh puts its flags last, and means them for all the alternatives of such an OR. But if an earlier one has a qualifier too,
// each has its own, and none is returned.
func (tr *translation) outerQualifiers() (outer []int, hasOr bool) {
	isOperator := func(i int) bool {
		return i >= 0 && i < len(tr.terms) && (tr.terms[i].Kind == query.TokenOr || tr.terms[i].Kind == query.TokenAnd)
	}
	depth, hasOwn := 0, false
	for i, t := range tr.terms {
		switch {
		case t.Kind == query.TokenOpen:
			depth++
		case t.Kind == query.TokenClose:
			depth--
		case depth > 0:
		case t.Kind == query.TokenOr:
			hasOr, hasOwn = true, hasOwn || len(outer) > 0
		case !t.isFilter():
		case isOperator(i+1) && i > 0 && !isOperator(i-1):
			hasOwn = true
		case !isOperator(i-1) && !isOperator(i+1) && (i == 0 || tr.terms[i-1].Kind != query.TokenNot):
			outer = append(outer, i)
		}
	}
	if hasOr && hasOwn {
		return nil, true
	}
	return outer, hasOr
}

// isFilter is false for the qualifiers that say where text must be.
func (t term) isFilter() bool {
	return t.Kind == query.TokenTerm && !t.IsSymbol() && !slices.Contains([]string{"", "content", "uses"}, t.Qualifier)
}

// placed confines a literal or a regex as in: says. Without that, GitHub looks only in the content.
func (tr *translation) placed(t term) string {
	if !t.IsText() || tr.inFile && tr.inPath {
		return t.text
	}
	value := t.text
	if t.Form == query.Bare && !strings.HasPrefix(value, `"`) {
		value = query.Quote(t.Value) // After a qualifier, its wildcards or parentheses would be read otherwise.
	}
	if tr.inPath {
		return "path:" + value
	}
	return "content:" + value
}
