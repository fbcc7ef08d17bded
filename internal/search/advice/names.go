package advice

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/search/query"
)

const (
	// maxLookups bounds the calls to Facts.Readable and Facts.Called for one query.
	maxLookups = 3
	// maxNameParts bounds the readings of one name.
	maxNameParts = 10
)

var (
	// hostPrefix matches up to the path in https://host/a/b, ssh://git@host:22/a/b and git@host:a/b.
	hostPrefix = regexp.MustCompile(`^(?:[a-z+]+://[^/]*/?|[\w.-]+@[\w.-]+:)`)
	// pageSuffix matches what a code host's address has after the repository's name.
	pageSuffix = regexp.MustCompile(`/(?:-|blob|tree|pulls?|issues|commits?|releases|actions|blame|src)(?:/.*)?$`)
	// fileInAddress matches what stands around a file's path in the rest of such an address.
	fileInAddress = regexp.MustCompile(`^(?:-/)?(?:blob|tree|blame)/[^/]+|[?#:].*$`)
	// regexMarks strips what a name takes on as a regex, or as text in a sentence.
	regexMarks = strings.NewReplacer(`\`, "", "^", "", "$", "", "'", "", "`", "", "<", "", ">", "")
)

// spacedChoices matches a term that begins a glob whose choices have spaces after their commas.
var spacedChoices = regexp.MustCompile(`^\S*\{[^\s{}]*(?:, +[^\s{}]+)+\}\S*`)

// wrongName reviews a repo: or org: term that names nothing, or that no repository could be called.
// Its hint depends on the name alone, so an absent repository and an unreadable one get the same.
func wrongName(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Qualifier != "repo" && t.Qualifier != "org" && t.Qualifier != "user" {
		return nil
	}
	term := r.Terms[r.termOf(t)]
	if isPossible(term) && (!r.absent[term.String()] || r.isRuledOutByAnother(term)) {
		return nil
	}
	if choices := spacedChoices.FindString(r.Source[t.At:]); choices != "" {
		return found(evident, "A space ends a glob, so leave none between its braces.", edit{t.At, t.At + len(choices), strings.Join(strings.Fields(choices), "")})
	}
	if f := wrongGroup(r, t, term); f != nil {
		return f
	}
	names := listedNames(t.Value)
	if len(names) > 1 {
		return found(evident, t.Qualifier+": takes one name. Join several with OR.", edit{t.At, t.End, anyOf(t.Qualifier, mapped(names, asValue), t.Negated)})
	}
	hint := r.nameHint(t, term)
	readings := r.readings(t)
	if !r.Terms[r.termOf(t)].Positive {
		// Excluding a whole owner in place of one repository would hide matches.
		readings = slices.DeleteFunc(readings, func(reading query.Term) bool { return reading.Kind != term.Kind })
	}
	reading, ok := r.firstReadable(readings)
	if ok {
		return found(evident, hint, edit{t.At, t.End, t.Sign() + reading.String()})
	}
	if t.Qualifier == "user" && len(r.Terms) == 1 {
		return found(evident, hint+" To search for the text, put it in quotes.", edit{t.At, t.End, query.Quote(r.typed(t))})
	}
	return found(evident, hint, removal(r.Tokens, i))
}

func (r *review) termOf(t query.Token) int {
	return slices.IndexFunc(r.Terms, func(term query.Term) bool { return term.At == t.At })
}

// isOwner reports whether a term is an org: term, of an owner or of a subgroup.
func isOwner(term query.Term) bool { return strings.HasPrefix(term.String(), "org:") }

// isPossible reports whether a Repo, Org or Group term is well formed.
func isPossible(term query.Term) bool {
	switch {
	case isOwner(term):
		return limits.CheckRepoName(term.Name+"/x") == nil
	case term.Kind == query.Group && term.Repos.Topic != "":
		return limits.CheckTopic(term.Name) == nil
	case term.Kind == query.Group:
		return globOfNames.MatchString(term.Name)
	}
	return limits.CheckRepoName(term.Name) == nil
}

// listedNames splits a,b and a|b, and multiplies out owner/{a,b} and owner/(a|b).
func listedNames(value string) []string {
	var prefix, suffix string
	open, end := strings.IndexAny(value, "({"), strings.LastIndexAny(value, ")}")
	if 0 <= open && open < end {
		prefix, suffix, value = value[:open], value[end+1:], value[open+1:end]
	}
	names := strings.FieldsFunc(value, func(r rune) bool { return r == ',' || r == '|' })
	if len(names) > query.MaxTerms || len(prefix)+len(suffix) > limits.RepoNameBytes {
		return nil
	}
	for i, name := range names {
		names[i] = prefix + name + suffix
	}
	return names
}

func (r *review) nameHint(t query.Token, term query.Term) string {
	name := brief(t.Value)
	switch {
	case hostPrefix.MatchString(term.Name):
		return t.Qualifier + ": takes a name, not a URL."
	case strings.ContainsAny(t.Value, `*?^$\[`) && isOwner(term):
		return t.Qualifier + ": takes an exact name. repo: takes a glob, as in repo:acme/pay-*."
	case strings.ContainsAny(t.Value, `*?^$\[`):
		return "repo: takes a name, or a glob with no quotes, as in repo:acme/pay-*. It takes no regex."
	case term.Kind == query.Group && isOwner(term):
		return fmt.Sprintf("No repository that you can read%s lies under %s. For one repository, use repo:.", r.withinOthers(term), name)
	case term.Kind == query.Org:
		return fmt.Sprintf("The owner %s has no repository that you can read. Check the name, and that you are signed in.", name)
	case !strings.Contains(t.Value, "/"):
		return fmt.Sprintf("repo: takes a full name, as in repo:owner/%s. For all of an owner's repositories, use org:.", name)
	}
	hint := fmt.Sprintf("There is no repository %s that you can read.", name)
	switch {
	case strings.HasSuffix(term.Name, ".git"):
		return hint + " Names have no .git at the end."
	case strings.Contains(t.Value, "@"):
		return hint + " A branch or a tag goes in ref:."
	}
	return hint + " Check that the name is whole and rightly spelled, and that you are signed in."
}

// readings returns what a wrong name may have meant, likeliest first.
func (r *review) readings(t query.Token) []query.Term {
	name := regexMarks.Replace(strings.ToLower(t.Value))
	host := hostPrefix.FindString(name)
	if host != "" {
		name, _, _ = strings.Cut(name[len(host):], "?")
	}
	name, _, _ = strings.Cut(strings.TrimPrefix(name, "@"), "#")
	name, _, _ = strings.Cut(name, "@")
	parts := strings.Split(strings.TrimSuffix(strings.Trim(name, "/.,; "), ".git"), "/")
	parts = parts[:min(len(parts), maxNameParts)]

	var terms []query.Term
	// A first part with a dot is more likely a host than an owner.
	if len(parts) > 1 && strings.Contains(parts[0], ".") {
		terms = readingsOfPath(parts[1:])
	}
	if len(parts) == 1 && t.Qualifier == "repo" {
		for _, other := range r.Terms {
			if other.Kind == query.Org && other.Positive && len(terms) < maxNameParts {
				terms = append(terms, query.Term{Kind: query.Repo, Name: other.Name + "/" + parts[0]})
			}
		}
	}
	if len(terms) == 0 && t.Qualifier == "repo" {
		terms = r.onlyRepoCalled(strings.Join(parts, "/"))
	}
	terms = append(terms, readingsOfPath(parts)...)
	return slices.DeleteFunc(terms, func(term query.Term) bool { return !isPossible(term) || r.absent[term.String()] })
}

// onlyRepoCalled returns the repository whose name ends with some parts, if the caller can read just one.
func (r *review) onlyRepoCalled(name string) []query.Term {
	if r.Called == nil || r.lookups == maxLookups {
		return nil
	}
	r.lookups++
	repos := r.Called(name)
	if len(repos) != 1 {
		return nil
	}
	return []query.Term{{Kind: query.Repo, Name: strings.ToLower(repos[0])}}
}

// readingsOfPath returns the repositories that a path may lie in, the subgroup that it may be, and then its owner.
func readingsOfPath(parts []string) []query.Term {
	var terms []query.Term
	if len(parts) > 2 {
		inner := pageSuffix.ReplaceAllString("/"+strings.Join(parts[2:], "/"), "")
		terms = append(terms, query.Term{Kind: query.Repo, Name: parts[0] + "/" + parts[1] + inner})
	}
	for n := len(parts); n >= 2; n-- {
		terms = append(terms, query.Term{Kind: query.Repo, Name: strings.Join(parts[:n], "/")})
	}
	if len(parts) > 1 {
		terms = append(terms, query.Subgroup(strings.Join(parts, "/")))
	}
	return append(terms, query.Term{Kind: query.Org, Name: parts[0]})
}

// lookUp is Facts.Readable within the bound on its calls.
func (r *review) lookUp(names []query.Term) []bool {
	if r.Readable == nil || r.lookups == maxLookups || len(names) == 0 {
		return nil
	}
	r.lookups++
	return r.Readable(names)
}

// pastedRepo finds a word or a path that starts with the name or the address of a readable repository.
func pastedRepo(r *review, i int) *finding {
	t := r.Tokens[i]
	if !r.Empty || !t.IsWord() && t.Qualifier != "path" || t.Form != query.Bare || !strings.Contains(t.Value, "/") || !r.required(t) {
		return nil
	}
	repos := slices.DeleteFunc(r.readings(t), func(reading query.Term) bool { return reading.Kind != query.Repo })
	known := slices.Index(r.lookUp(repos), true)
	if known < 0 {
		return nil
	}
	scope := repos[known].String()
	// The name is in lower case. A path is matched in any case too.
	_, rest, _ := strings.Cut(strings.ToLower(t.Value), repos[known].Name+"/")
	path := strings.TrimLeft(fileInAddress.ReplaceAllString(rest, ""), "/")
	if path != "" {
		scope += " path:" + asValue(path)
	}
	return found(guess, "A file's path doesn't hold its repository's name. Use repo: for that.", edit{t.At, t.End, scope})
}

// firstReadable picks a reading that names something. If that can't be asked, it picks the likeliest.
func (r *review) firstReadable(readings []query.Term) (query.Term, bool) {
	if len(readings) == 0 {
		return query.Term{}, false
	}
	readable := r.lookUp(readings)
	if readable == nil {
		return readings[0], true
	}
	i := slices.Index(readable, true)
	if i >= 0 {
		return readings[i], true
	}
	return query.Term{}, false
}

// splitLanguage finds lang:emacs lisp, whose first word happens to be a language too.
func splitLanguage(r *review, i int) *finding {
	remedy, ok := joinedLanguage(r.Tokens[i], query.TokenAt(r.Tokens, i+1))
	if !ok {
		return nil
	}
	if strings.HasSuffix(r.Tokens[i].Value, ",") {
		return found(evident, "A space ends a list of languages. Leave it out after the comma.", remedy)
	}
	return found(guess, "A space ends a language's name. Write it with a hyphen, or in quotes.", remedy)
}
