package advice

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// regexAnchors turns the ends of a name into those of a word. A negated class stays as it is.
var regexAnchors = strings.NewReplacer(`[^`, `[^`, `\$`, `\$`, `^`, `\b`, `$`, `\b`)

// languageWithoutDefinitions finds a symbol: or uses: term beside a lang: or a path: whose files have none.
func languageWithoutDefinitions(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsSymbol() && t.Qualifier != "uses" || !r.Terms[r.termOf(t)].Positive {
		return nil
	}
	for _, term := range r.Terms {
		languages := languagesOf(term)
		hasDefinitions := func(language string) bool { return symbols.GrammarOf(language) != symbols.None }
		if !term.Positive || len(languages) == 0 || slices.ContainsFunc(languages, hasDefinitions) {
			continue
		}
		files := term.Name
		if term.Kind == query.Path {
			files = term.Pattern.String()
		}
		hint := fmt.Sprintf("Spur knows no definitions in %s files, so %s: finds nothing there. The name by itself does.", brief(files), r.Terms[r.termOf(t)].Kind)
		return found(evident, hint, edit{t.At, t.End, plainName(r, t)})
	}
	return nil
}

// inheritedName finds a qualified name that may be defined under another owner.
func inheritedName(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsSymbol() {
		return nil
	}
	term := r.Terms[r.termOf(t)]
	if term.Qualified == nil || !term.Positive {
		return nil
	}
	hint := fmt.Sprintf("symbol: finds %[1]s only if %[2]s itself defines it. If %[2]s inherits or imports it, the name alone finds it.",
		brief(term.Qualified.Name), brief(term.Qualified.Owner))
	return found(guess, hint, edit{t.ValueAt, t.End, asValue(term.Qualified.Name)})
}

// languagesOf returns those that a lang: term or a path: such as *.lua allows.
func languagesOf(term query.Term) []string {
	switch {
	case term.Kind == query.Language:
		return []string{term.Name}
	case term.Kind == query.Path && extensionGlob.MatchString(term.Pattern.String()):
		return query.LanguagesOfExtension(term.Pattern.String())
	}
	return nil
}

// plainName writes such a term as one that finds its name anywhere.
func plainName(r *review, t query.Token) string {
	qualified := r.Terms[r.termOf(t)].Qualified
	if qualified != nil {
		return asValue(qualified.Owner) + " " + asValue(qualified.Name)
	}
	if t.Form == query.Slashed {
		return "/" + regexAnchors.Replace(t.Value) + "/"
	}
	return r.typedValue(t)
}

// symbolType finds Sourcegraph's type:symbol, and puts symbol: before each name.
func symbolType(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsWord() || t.Value != "type:symbol" && t.Value != "select:symbol" {
		return nil
	}
	edits := []edit{removal(r.Tokens, i)}
	for other, name := range r.Tokens {
		if other != i && name.IsText() && !qualifierLike.MatchString(name.Value) {
			edits = append(edits, edit{name.At, name.End, "symbol:" + r.typed(name)})
		}
	}
	if len(edits) == 1 {
		return nil
	}
	return found(likely, t.Value+" is not a qualifier here, so it was searched for as text. To find only definitions, put symbol: before the name.", edits...)
}

// writtenName matches a name with what stands around it where it is used, as in bail!, total(), List<T>, @cached and #[test].
var writtenName = regexp.MustCompile(`^(?:#\[|[@&*$])?([\pL_][\pL\pN_.:]*?)(?:!|!?[(\[{<].*|[\];:,])?$`)

// nameAsWritten finds such a name after symbol: or uses:. Some signs belong to a name in Ruby or PHP, so only an empty answer shows a mistake.
func nameAsWritten(r *review, i int) *finding {
	t := r.Tokens[i]
	if !r.Empty || !t.IsSymbol() && t.Qualifier != "uses" || t.Form == query.Slashed {
		return nil
	}
	match := writtenName.FindStringSubmatch(t.Value)
	if match == nil || match[1] == t.Value {
		return nil
	}
	hint := fmt.Sprintf("%s: takes a name without its arguments, and without a sign that isn't part of it, such as the ! of a Rust macro.", r.Terms[r.termOf(t)].Kind)
	return found(likely, hint, edit{t.ValueAt, t.End, match[1]})
}

// notADefinition says what symbol: leaves out.
func notADefinition(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsSymbol() {
		return nil
	}
	const hint = "symbol: finds only definitions, in the languages that Spur reads. Fields, parameters, local variables, prototypes and imports aren't definitions. " +
		"The name by itself finds those too."
	return found(guess, hint, edit{t.At, t.End, plainName(r, t)})
}

// mainLanguages leaves out the commonest languages that have definitions, so that their files don't fill a page.
const mainLanguages = " -lang:c,c++,objective-c,c#,go,java,kotlin,scala,swift,javascript,typescript,vue,svelte,python,ruby,php,rust,shell"

// skippedUses tells of code that would match a query if uses: read its language. It comes with results too, which seem complete.
func skippedUses(q *query.Query, facts Facts) Advice {
	var words []string
	var edits []edit
	for _, t := range q.Tokens {
		isPositive := func(term query.Term) bool { return term.At == t.At && term.Positive }
		if t.Qualifier == "uses" && slices.ContainsFunc(q.Terms, isPositive) {
			word := "content:/(?-i)" + query.WordStart + slashEscaper.Replace(regexp.QuoteMeta(t.Value)) + query.WordEnd + "/"
			words, edits = append(words, word), append(edits, edit{t.At, t.End, t.Sign() + word})
		}
	}
	if len(words) == 0 || facts.FirstFiles == nil {
		return Advice{}
	}
	asWords := apply(q.Source, edits)
	const enough = 20 // A few documents may rank before the code.
	for _, file := range facts.FirstFiles("( "+asWords+" ) ( "+strings.Join(words, " OR ")+" )"+mainLanguages, enough) {
		if symbols.GrammarOf(file.Language) == symbols.None && linguist.IsCode(file.Language) {
			hint := fmt.Sprintf("uses: skips the languages that Spur doesn't read, such as %s, and %q in %s has that word. A search for the word finds it.",
				file.Language, brief(file.Path), file.Repo)
			return Advice{Hint: hint, Suggestion: parsing(asWords)}
		}
	}
	return Advice{}
}
