// Package queries supplies the searches that benchmarks run: a fixed list
// sampled from real repositories, and fresh ones of the same classes from any text.
package queries

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
)

// The classes of query.
const (
	RareIdent   = "rare_ident"
	CommonIdent = "common_ident"
	Phrase      = "phrase"
	Absent      = "absent"
	Short       = "short"
	RegexStrong = "regex_strong"
	Alternation = "alternation"
	RegexWeak   = "regex_weak"
	NoTrigram   = "no_trigram"
)

// Classes lists the classes, in the order of reports.
var Classes = []string{RareIdent, CommonIdent, Phrase, Absent, Short, RegexStrong, Alternation, RegexWeak, NoTrigram}

// IsWeak reports whether a class's queries give an index little or nothing to go on. The others are ordinary.
func IsWeak(class string) bool { return class == RegexWeak || class == NoTrigram }

// Query is one pattern, matched against each line alone.
type Query struct {
	Class     string
	Pattern   string
	Regex     bool
	Sensitive bool
}

//go:embed queries.tsv
var fixedList string

// Fixed returns the 200 fixed queries, 189 of them ordinary.
func Fixed() []Query {
	var list []Query
	for line := range strings.Lines(fixedList) {
		f := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		list = append(list, Query{Class: f[0], Regex: f[1] == "regex", Sensitive: f[2] == "sensitive", Pattern: f[3]})
	}
	return list[1:] // The first line names the columns.
}

// Where returns the queries that keep accepts.
func Where(list []Query, keep func(Query) bool) []Query {
	return slices.DeleteFunc(slices.Clone(list), func(q Query) bool { return !keep(q) })
}

// Ordinary reports whether the query is of a class that must never be refused.
func (q Query) Ordinary() bool { return !IsWeak(q.Class) }

// Weak is the opposite of Ordinary.
func (q Query) Weak() bool { return IsWeak(q.Class) }

// Literal reports whether the query isn't a regex.
func (q Query) Literal() bool { return !q.Regex }

// Quote quotes a literal, in the way that both Spur and Zoekt read.
func Quote(s string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(s) + `"`
}

// String returns the query as a user would type it. It matches paths too.
func (q Query) String() string {
	term := Quote(q.Pattern)
	if q.Regex {
		term = "/" + strings.ReplaceAll(q.Pattern, "/", `\/`) + "/"
	}
	if q.Sensitive {
		return term + " case:yes"
	}
	return term
}

// InContent returns the query for content only.
func (q Query) InContent() string { return "content:" + q.String() }

// Expr returns the pattern as a regex, without its case rule.
func (q Query) Expr() string {
	if q.Regex {
		return q.Pattern
	}
	return regexp.QuoteMeta(q.Pattern)
}

// Regexp returns the judge of whether a line matches.
func (q Query) Regexp() *regexp.Regexp {
	if q.Sensitive {
		return regexp.MustCompile(q.Expr())
	}
	return regexp.MustCompile("(?i)" + q.Expr())
}
