package query

import (
	"slices"
	"strings"
)

// MaxGroupTerms bounds a query's globs of repositories, subgroups and topics, since each sends a set of repositories to every shard.
const MaxGroupTerms = 32

// RepoSelector is the value of a repo: term that is a glob, of an org: term that names a subgroup, or of a topic: term.
type RepoSelector struct {
	// Topic is "" unless the term is a topic: term.
	Topic string
	// Glob matches the names that the term allows, in lower case.
	Glob *NameGlob
	// starts are those of all such names.
	starts NameStarts
	// written is the whole term.
	written string
}

// HasGroups reports whether the query has a Group term.
func (q *Query) HasGroups() bool {
	return slices.ContainsFunc(q.Terms, func(t Term) bool { return t.Kind == Group })
}

func (t Token) isGroup() bool {
	switch t.Qualifier {
	case "repo":
		return t.Form == Bare && HasWildcard(t.Value)
	case "org", "user":
		return strings.Contains(t.Value, "/")
	}
	return t.Qualifier == "topic"
}

func (p *parser) groupTerm(t Token) (Term, error) {
	name := strings.ToLower(t.Value)
	var term Term
	switch t.Qualifier {
	case "repo":
		glob, err := compileNameGlob(name, &p.roomForNames)
		if err != nil {
			return Term{}, Invalid(p.src, t.At, "Use fewer and wider globs.", "%v", err)
		}
		term = Term{Kind: Group, Name: name, Repos: &RepoSelector{Glob: glob, starts: glob.starts(), written: "repo:" + name}}
		p.groupWildcards += glob.Wildcards()
	case "topic":
		term = Term{Kind: Group, Name: name, Repos: &RepoSelector{Topic: name, Glob: everyName, starts: anyStart, written: writeName("topic", name)}}
	default:
		term = Subgroup(name)
	}
	p.groupTerms++
	switch {
	case p.groupTerms > MaxGroupTerms:
		return Term{}, Invalid(p.src, t.At, "List several in one glob, as in repo:acme/{api,web}-*.", "the query has more than %d globs of repositories, subgroups and topics", MaxGroupTerms)
	case p.groupWildcards > MaxWildcards:
		return Term{}, Invalid(p.src, t.At, "Use fewer and wider globs.", "the query's repo: terms have more than %d wildcards", MaxWildcards)
	}
	return term, nil
}

// Subgroup returns the org: term for the first parts of some names, which are in lower case. A wildcard in them is no glob.
func Subgroup(parts string) Term {
	return Term{Kind: Group, Name: parts, Repos: &RepoSelector{Glob: everyName, starts: NameStarts{parts + "/"}, written: writeName("org", parts)}}
}

var everyName = &NameGlob{patterns: []string{"*"}}

// NameStarts is a set of repositories' names in lower case, given as the texts that they start with. Here a name ends with
// NameEnd, so a start that has it stands for one name. The starts are sorted, and none starts with another.
type NameStarts []string

// NameEnd is in no name.
const NameEnd = "\x00"

var anyStart = NameStarts{""}

// newNameStarts takes over a list of any starts.
func newNameStarts(starts []string) NameStarts {
	slices.Sort(starts)
	kept := starts[:0]
	for _, start := range starts {
		if len(kept) == 0 || !strings.HasPrefix(start, kept[len(kept)-1]) {
			kept = append(kept, start)
		}
	}
	return kept
}

// Within returns the names that are in both sets.
func (a NameStarts) Within(b NameStarts) (both NameStarts) {
	for len(a) > 0 && len(b) > 0 {
		if a[0] > b[0] {
			a, b = b, a
		}
		if strings.HasPrefix(b[0], a[0]) {
			both, b = append(both, b[0]), b[1:]
		} else {
			a = a[1:]
		}
	}
	return both
}

func (g *NameGlob) starts() NameStarts {
	var starts []string
	for name := range g.names {
		starts = append(starts, name+NameEnd)
	}
	for _, pattern := range g.patterns {
		starts = append(starts, pattern[:strings.IndexAny(pattern, wildcards)])
	}
	return newNameStarts(starts)
}

// NameStarts returns a superset of the repositories in which the term can hold.
func (t *Term) NameStarts() NameStarts {
	switch t.Kind {
	case Repo:
		return NameStarts{t.Name + NameEnd}
	case Org:
		return NameStarts{t.Name + "/"}
	case Group:
		return t.Repos.starts
	}
	return anyStart
}

// NameStarts returns a superset of the repositories in which the query can hold. Elsewhere it also fails if any of
// its Group terms is taken to fail, so those need only be looked for here.
func (q *Query) NameStarts() NameStarts { return q.nameStartsOf(q.Root) }

func (q *Query) nameStartsOf(e *Expr) NameStarts {
	switch e.Op {
	case Leaf:
		return q.Terms[e.Term].NameStarts()
	case And:
		common := anyStart
		for _, kid := range e.Kids {
			common = common.Within(q.nameStartsOf(kid))
		}
		return common
	case Or:
		var all []string
		for _, kid := range e.Kids {
			all = append(all, q.nameStartsOf(kid)...)
		}
		return newNameStarts(all)
	}
	return anyStart
}
