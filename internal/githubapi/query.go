package githubapi

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/query"
)

// The API's syntax is nearly Spur's. It has a few more qualifiers, and some that are repeated mean either.

// gitHubQualifier matches those that Spur reads as text. With no value, as in YAML, or with two colons, they stay text.
var gitHubQualifier = regexp.MustCompile(`(?s)^(-?)(extension|filename|in|size|fork):([^:].*)$`)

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
	quoting
	terms []term
	// inFile and inPath say where in: has text looked for.
	inFile, inPath bool
}

// translate returns a query in Spur's language, or an *api.Error.
func translate(typed string, isGh bool) (string, error) {
	tr := translation{quoting: quoting{isGh}}
	mended, err := tr.mend(typed)
	if err != nil {
		return "", err
	}
	parsed, err := advice.Parse(mended)
	if err != nil {
		return "", err
	}
	if parsed.History || parsed.IsPast {
		return "", api.Errorf(api.CodeInvalidQuery, "Use 'spur search', which shows each line's commit and sign.", "GitHub's API can't show lines of the past")
	}
	end := 0
	for _, t := range parsed.Tokens[:len(parsed.Tokens)-1] {
		next := term{Token: t, text: parsed.Source[t.At:t.End], space: parsed.Source[end:t.At]}
		if t.Kind == query.TokenTerm {
			tr.joinNot(&next)
			if err := tr.read(&next); err != nil {
				return "", err
			}
		}
		tr.terms, end = append(tr.terms, next), t.End
	}
	for i, t := range tr.terms {
		if t.text == "" && isOperand(tr.terms, i) {
			return "", api.Errorf(api.CodeInvalidQuery, "Put it at the end, with no operator.", "%s: is for the whole query", t.Qualifier)
		}
	}
	return tr.write(), nil
}

// isOperand reports whether dropping a term would leave an operator without its side, or a group empty.
func isOperand(terms []term, i int) bool {
	if isAt(terms, i-1, query.TokenAnd, query.TokenOr) || isAt(terms, i+1, query.TokenAnd, query.TokenOr) {
		return true
	}
	rest := terms[i:]
	return isAt(terms, i-1, query.TokenOpen) && isAt(rest, slices.IndexFunc(rest, func(t term) bool { return t.text != "" }), query.TokenClose)
}

// joinNot makes NOT and a filter one term, as if that had a minus, so that both forms mean the same.
func (tr *translation) joinNot(t *term) {
	last := len(tr.terms) - 1
	isFilter := t.isFilter() || t.IsWord() && gitHubQualifier.MatchString(t.text)
	if isFilter && isAt(tr.terms, last, query.TokenNot) && !strings.HasPrefix(t.text, "-") {
		t.text, t.space, t.Negated, t.At = "-"+t.text, tr.terms[last].space, true, t.At-1
		tr.terms = tr.terms[:last]
	}
}

// read rewrites a term, but for the place in which text is looked for.
func (tr *translation) read(t *term) error {
	if parts := gitHubQualifier.FindStringSubmatch(t.text); parts != nil && t.IsWord() {
		t.Qualifier, t.Negated = parts[2], parts[1] != ""
		value, ok := tr.unquoted(parts[3])
		if !ok {
			value = strings.Trim(parts[3], `"`)
		}
		return tr.readQualifier(t, value)
	}
	before, written := t.text[:t.ValueAt-t.At], t.text[t.ValueAt-t.At:]
	if value, ok := tr.unquoted(written); ok {
		t.text = before + asValue(value)
	} else if start, quoted, _ := strings.Cut(written, ":"); t.IsWord() {
		if end, ok := tr.unquoted(quoted); ok {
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
		var extensions []string
		for extension := range strings.SplitSeq(escaped, ",") {
			extensions = append(extensions, `\.`+strings.TrimPrefix(extension, `\.`)+`$`)
		}
		t.text = t.Sign() + "path:/" + strings.Join(extensions, "|") + "/"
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

// write lifts the qualifiers that apply to the whole query to its end.
func (tr *translation) write() string {
	var rest, outer []term
	lifted, hasOr := tr.outerQualifiers()
	for i, t := range tr.terms {
		if slices.Contains(lifted, i) {
			t.space = " "
			outer = append(outer, t)
		} else {
			rest = append(rest, t)
		}
	}
	if hasOr && len(outer) > 0 {
		return "( " + tr.join(rest) + " )" + tr.join(outer)
	}
	return strings.TrimSpace(tr.join(rest) + tr.join(outer))
}

// join writes terms out. Within each alternative of each group, the qualifiers of one kind are joined by OR, where the first stands.
func (tr *translation) join(terms []term) string {
	either := make([][]string, len(terms))
	// Each open group has the index of the first qualifier of each kind in its current alternative.
	firsts := []map[string]int{{}}
	for i, t := range terms {
		first, at := firsts[len(firsts)-1], i
		switch {
		case t.Kind == query.TokenOpen:
			firsts = append(firsts, map[string]int{})
		case t.Kind == query.TokenClose:
			firsts = firsts[:len(firsts)-1]
		case t.Kind == query.TokenOr:
			clear(first)
		case t.text == "":
			continue
		case t.kind != "" && !t.Negated && !isAt(terms, i-1, query.TokenNot, query.TokenAnd) && !isAt(terms, i+1, query.TokenAnd):
			if earlier, ok := first[t.kind]; ok {
				at = earlier
			}
			first[t.kind] = at
		}
		either[at] = append(either[at], tr.placed(t))
	}
	var text strings.Builder
	for i, choices := range either {
		if len(choices) > 0 {
			text.WriteString(terms[i].space + anyOf(choices))
		}
	}
	return text.String()
}

// isAt reports whether there is a token of one of some kinds at an index.
func isAt(terms []term, i int, kinds ...query.TokenKind) bool {
	return i >= 0 && i < len(terms) && slices.Contains(kinds, terms[i].Kind)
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
	isOperator := func(i int) bool { return isAt(tr.terms, i, query.TokenOr, query.TokenAnd) }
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
		case !isOperator(i-1) && !isOperator(i+1) && !isAt(tr.terms, i-1, query.TokenNot):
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
