package oracle

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// Topics are those that the generator gives repositories, and asks for. One begins with another.
var Topics = []string{"pay", "payments", "go"}

var reposWildcards = strings.NewReplacer(`\*`, `.*`, `\?`, `.`, `\{`, `(?:`, `,`, `|`, `\}`, `)`)

func reposSource(glob string) string {
	return `(?i)\A` + reposWildcards.Replace(regexp.QuoteMeta(glob)) + `\z`
}

// GroupTerms returns a choice of repositories by globs, subgroups and topics, which often has some of repos.
// Its globs begin with their owners.
func (g Generator) GroupTerms(repos []string) Node {
	one := func() Node {
		repo := Pick(g, repos...)
		owner, rest, _ := strings.Cut(repo, "/")
		cut := g.IntN(len(rest))
		glob := Pick(g, rest[:cut]+"*", "*"+rest[cut:], rest[:cut]+"?"+strings.ToUpper(rest[cut+1:]), "{"+rest+",*/api}")
		return Pick(g, Term(OpRepos, owner+"/"+glob), Term(OpRepos, owner+"/"+glob), Term(OpOrg, path.Dir(repo)), Term(OpTopic, Pick(g, Topics...)), Term(OpTopic, Pick(g, Topics...)))
	}
	return Pick(g, one(), one(), Or(one(), one()), And(one(), one()), Not(one()))
}

// HasGroups reports whether a query has a term that GroupTerms makes.
func (n Node) HasGroups() bool {
	isSubgroup := n.Op == OpOrg && strings.Contains(n.Value, "/")
	return n.Op == OpRepos || n.Op == OpTopic || isSubgroup || slices.ContainsFunc(n.Kids, Node.HasGroups)
}
