package query

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// MaxRefTerms bounds a query's ref: terms, since each sends a set of refs to every shard. One term may list many names, as ref:{a,b}.
const MaxRefTerms = 32

// DefaultBranch is the value of ref: that selects each repository's default branch, whatever its name.
const DefaultBranch = "HEAD"

// fullRefPrefix begins a value that says itself whether it means branches or tags.
const fullRefPrefix = "refs/"

// RefSelector is the value of a ref:, rev: or branch: term.
type RefSelector struct {
	// NameGlob matches refs in full, such as refs/tags/v1.
	NameGlob
	// defaults means that it selects every default branch.
	defaults bool
	// written is the whole term.
	written string
}

// IsRef reports whether t is a ref: term, in any spelling.
func (t Token) IsRef() bool { return isRefQualifier(t.Qualifier) && t.Kind != TokenSetting }

func isRefQualifier(name string) bool { return name == "ref" || name == "rev" || name == "branch" }

// HasRefs reports whether the query has a ref: term. Without one, it searches default branches alone.
func (q *Query) HasRefs() bool { return slices.ContainsFunc(q.Terms, Term.isRef) }

func (t Term) isRef() bool { return t.Kind == Ref }

// MatchesRef reports whether a Ref term selects a branch or tag, which is given in full.
func (t *Term) MatchesRef(ref string) bool { return t.Refs.Match(ref) }

// SelectsDefaults reports whether a Ref term selects every default branch, as ref:HEAD and ref:* do.
func (t *Term) SelectsDefaults() bool { return t.Refs.defaults }

// OnlyDefaults reports whether a Ref term matches no name at all, and so selects just the default branches.
func (t *Term) OnlyDefaults() bool { return len(t.Refs.names)+len(t.Refs.patterns) == 0 }

func (p *parser) refTerm(t Token) (Term, error) {
	if t.Form == Slashed {
		return Term{}, Invalid(p.src, t.At, "Give a name, or a glob such as ref:release/* or ref:{v1,v2}.", "%s: takes no regex", t.Qualifier)
	}
	selector, err := newRefSelector(t, &p.roomForNames)
	if err != nil {
		return Term{}, Invalid(p.src, t.At, "Use a * in place of some of them.", "%v", err)
	}
	p.refTerms++
	p.refWildcards += selector.Wildcards()
	switch {
	case p.refTerms > MaxRefTerms:
		return Term{}, Invalid(p.src, t.At, "List several names in one term, as in ref:{v1,v2}.", "the query has more than %d ref: terms", MaxRefTerms)
	case p.refWildcards > MaxWildcards:
		return Term{}, Invalid(p.src, t.At, "Use fewer and wider globs.", "the query's ref: terms have more than %d wildcards", MaxWildcards)
	}
	return Term{Kind: Ref, Name: t.Value, Refs: selector}, nil
}

func newRefSelector(t Token, room *int) (*RefSelector, error) {
	qualifier, prefixes := "ref:", []string{api.BranchPrefix, api.TagPrefix}
	if t.Qualifier == "branch" {
		qualifier, prefixes = "branch:", []string{api.BranchPrefix}
	}
	if t.Form == Quoted {
		s := &RefSelector{written: qualifier + Quote(t.Value), defaults: t.Value == DefaultBranch}
		for _, ref := range refsInFull(t.Value, prefixes) {
			s.addName(ref)
		}
		return s, nil
	}
	choices, err := writeOutChoices(t.Value, room)
	if err != nil {
		return nil, err
	}
	s := &RefSelector{written: qualifier + t.Value, defaults: slices.Contains(choices, DefaultBranch)}
	for _, choice := range choices {
		for _, glob := range refsInFull(choice, prefixes) {
			s.addChoice(glob)
		}
	}
	s.defaults = s.defaults || slices.ContainsFunc(s.patterns, matchesEveryBranch)
	return s, nil
}

// refsInFull returns what a name or a glob may stand for, among the refs that have some prefixes.
func refsInFull(name string, prefixes []string) (refs []string) {
	if name == DefaultBranch {
		return nil
	}
	ownPrefix := fullRefPrefix
	if len(prefixes) == 1 {
		ownPrefix = prefixes[0]
	}
	if strings.HasPrefix(name, ownPrefix) {
		return []string{name}
	}
	for _, prefix := range prefixes {
		refs = append(refs, prefix+name)
	}
	return refs
}

// matchesEveryBranch holds for a pattern that also selects the default branches whose names no push has given.
func matchesEveryBranch(pattern string) bool {
	return strings.HasSuffix(pattern, "*") && matchWildcards(pattern, api.BranchPrefix)
}

// checkRefs refuses a query that says which refs to search for only some of its alternatives.
// The others could mean the default branches or every ref, and either guess would surprise someone.
func (q *Query) checkRefs() error {
	first := slices.IndexFunc(q.Terms, Term.isRef)
	selectsRefs := func(t Term) bool { return t.isRef() && t.Positive }
	switch {
	case first < 0 || q.Requires(func(term int) bool { return selectsRefs(q.Terms[term]) }):
		return nil
	case !slices.ContainsFunc(q.Terms, selectsRefs):
		return Invalid(q.Source, q.Terms[first].At, "Add ref:* to search all the others.", "the query only leaves refs out, and selects none")
	}
	return Invalid(q.Source, q.Terms[first].At,
		"Put the alternatives in parentheses, as in (a OR b) ref:v1, or add ref:HEAD to those that mean the default branch.",
		"only some of the query's alternatives have a ref: term")
}
