package advice

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// extensionGlob matches a glob such as *.go. No path matches two different ones.
var extensionGlob = regexp.MustCompile(`^\*\.\w+$`)

// contradiction finds terms that an AND requires together, and that no file can satisfy at once.
func contradiction(r *review) *finding { return r.contradictionIn(r.Root) }

func (r *review) contradictionIn(e *query.Expr) *finding {
	var leaves []query.Term
	for _, kid := range e.Kids {
		f := r.contradictionIn(kid)
		if f != nil {
			return f
		}
		if e.Op == query.And && kid.Op == query.Leaf {
			leaves = append(leaves, r.Terms[kid.Term])
		}
	}
	for i, first := range leaves {
		rivals := slices.DeleteFunc(slices.Clone(leaves[i+1:]), func(other query.Term) bool { return !exclusive(first, other) })
		if len(rivals) == 0 {
			continue
		}
		t := r.Tokens[query.IndexOf(r.Tokens, first.At)]
		either := []string{r.typed(t)}
		var edits []edit
		for _, rival := range rivals {
			at := query.IndexOf(r.Tokens, rival.At)
			either = append(either, r.typed(r.Tokens[at]))
			edits = append(edits, removal(r.Tokens, at))
		}
		edits = append(edits, edit{t.At, t.End, "(" + strings.Join(either, " OR ") + ")"})
		hint := fmt.Sprintf("No file has both %s and %s. To search both, use OR: (%[1]s OR %[2]s).", brief(either[0]), brief(either[1]))
		if e == r.Root {
			return found(likely, hint, edits...) // Results would show that one language includes the other.
		}
		return found(evident, hint, edits...)
	}
	return nil
}

func exclusive(a, b query.Term) bool {
	switch {
	case a.Kind.NamesRepos() && b.Kind.NamesRepos():
		// If a name is impossible, the fault is in that.
		return isPossible(a) && isPossible(b) && len(a.NameStarts().Within(b.NameStarts())) == 0
	case a.Kind != b.Kind, a.Kind.IsDate():
		return false
	case a.Kind == query.Path:
		x, y := a.Pattern.String(), b.Pattern.String()
		return extensionGlob.MatchString(x) && extensionGlob.MatchString(y) && !strings.EqualFold(x, y)
	default:
		return a.Name != b.Name
	}
}

// halfScoped finds "a OR b repo:x", whose qualifier limits only b.
func halfScoped(r *review) *finding {
	isScope := func(t query.Token) bool {
		return t.Kind == query.TokenSetting || t.Qualifier != "" && t.Qualifier != "content" && !t.IsSymbol() && t.Qualifier != "uses"
	}
	tokens := r.Tokens[:len(r.Tokens)-1]
	first := slices.IndexFunc(tokens, func(t query.Token) bool { return !isScope(t) })
	if first < 0 {
		return nil
	}
	end := len(tokens)
	for isScope(tokens[end-1]) {
		end--
	}
	hasQualifier := func(tokens []query.Token) bool {
		return slices.ContainsFunc(tokens, func(t query.Token) bool { return t.Kind == query.TokenTerm })
	}
	// With qualifiers on both sides, each side may well have its own.
	if hasQualifier(tokens[:first]) == hasQualifier(tokens[end:]) {
		return nil
	}
	// What is left must be single terms with OR between them.
	choices := tokens[first:end]
	if len(choices) < 3 || len(choices)%2 == 0 {
		return nil
	}
	for i, t := range choices {
		if i%2 == 0 && (t.Kind != query.TokenTerm || isScope(t)) || i%2 == 1 && t.Kind != query.TokenOr {
			return nil
		}
	}
	start, stop := tokens[first].At, tokens[end-1].End
	return found(evident, "AND binds tighter than OR, so the qualifiers limit only the term beside them. Put the choices in parentheses.",
		edit{start, stop, "(" + r.Source[start:stop] + ")"})
}
