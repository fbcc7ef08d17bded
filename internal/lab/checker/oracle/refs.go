package oracle

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// DefaultBranch is a default branch's first name, and OtherBranch the one that it may be renamed to. No generated ref has either.
const (
	DefaultBranch = "main"
	OtherBranch   = "trunk"
)

// refs differ only in case or in kind, begin with each other, and hold the query language's punctuation.
var refs = []string{
	"refs/heads/dev", "refs/heads/Dev", "refs/tags/dev", "refs/heads/release/1.0", "refs/heads/release/1.0/fix", "refs/tags/v1", "refs/tags/@shop/core@2.0",
}

// Ref returns a branch or tag in full.
func (g Generator) Ref() string { return Pick(g, refs...) }

// RefTerms returns a choice among refs and default branches.
func (g Generator) RefTerms() Node {
	one := func() Node {
		value := Pick(g, "*", "*", "HEAD", DefaultBranch, OtherBranch, "dev", "release/*", "*1*", "{main,v1,Dev}", "@shop/core@2.0")
		term := Pick(g, Term(OpRef, value), Term(OpRef, value), Term(OpBranch, value), Term(OpRef, Pick(g, g.Ref(), "refs/tags/*")))
		term.Variant = g.OneIn(3)
		return term
	}
	return Pick(g, one(), one(), Or(one(), one()), And(Term(OpRef, "*"), Not(one())))
}

// Only selects one repository's default branch by its name, or one ref by its long name.
func Only(name string) Node {
	repo, ref, isRef := strings.Cut(name, ":")
	if !isRef {
		return Term(OpRepo, name)
	}
	return And(Term(OpRepo, repo), Term(OpRef, ref))
}

func (n Node) isRef() bool { return n.Op == OpRef || n.Op == OpBranch }

// HasRefs reports whether the node has a ref: or branch: term.
func (n Node) HasRefs() bool { return n.isRef() || slices.ContainsFunc(n.Kids, Node.HasRefs) }

var refWildcards = strings.NewReplacer(`\*`, `.*`, `\{`, `(`, `,`, `|`, `\}`, `)`)

// refSource returns a regex for the refs, in full, that a term selects.
func refSource(term Node) string {
	glob, prefix := term.Value, "refs/(heads|tags)/"
	switch {
	case strings.HasPrefix(glob, "refs/"):
		prefix = ""
	case term.Op == OpBranch:
		prefix = "refs/heads/"
	}
	return "(?-i)^" + prefix + refWildcards.Replace(regexp.QuoteMeta(glob)) + "$"
}

// selects reports whether a ref: or branch: term holds.
func (c *compiled) selects(doc Doc) bool {
	if _, ref, isRef := strings.Cut(doc.Repo, ":"); isRef {
		return c.pattern.MatchString(ref)
	}
	return c.Value == "HEAD" || c.pattern.MatchString("refs/heads/"+cmp.Or(doc.Branch, DefaultBranch))
}
