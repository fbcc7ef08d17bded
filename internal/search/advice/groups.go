package advice

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

var (
	// globOfNames has only the characters of repositories' names, and those of a glob.
	globOfNames = regexp.MustCompile(`^[\w.+@~/*?{,}-]+$`)
	// regexAsGlob rewrites the regexes that other tools take after repo:.
	regexAsGlob = strings.NewReplacer(".*", "*", ".+", "*", `\`, "", "^", "", "$", "", "(", "{", "|", ",", ")", "}")
)

// wrongTopic reviews a topic: term that selects nothing, or that no topic could be called.
func wrongTopic(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Qualifier != "topic" {
		return nil
	}
	term := r.Terms[r.termOf(t)]
	if isPossible(term) && (!r.absent[term.String()] || r.isRuledOutByAnother(term)) {
		return nil
	}
	if names := listedNames(t.Value); len(names) > 1 {
		return found(evident, "topic: takes one topic. Join several with OR.", edit{t.At, t.End, anyOf(t.Qualifier, mapped(names, asValue), t.Negated)})
	}
	if !isPossible(term) {
		return found(evident, "A topic has only letters, digits and hyphens. To search for the text, put it in quotes.", edit{t.At, t.End, query.Quote(r.typed(t))})
	}
	// It suggests no query, since other repositories' matches would pass for the topic's.
	return found(evident, fmt.Sprintf("No repository that you can read%s has the topic %s. To search for the text, put it in quotes.", r.withinOthers(term), brief(t.Value)))
}

func mapped(values []string, change func(string) string) (changed []string) {
	for _, value := range values {
		changed = append(changed, change(value))
	}
	return changed
}

// wrongGroup reviews a repo: or org: term that selects nothing, and that was meant as a pattern. It returns nil for any other.
func wrongGroup(r *review, t query.Token, term query.Term) *finding {
	isGlob := term.Kind == query.Group && !isOwner(term)
	if hostPrefix.MatchString(term.Name) || !isGlob && !strings.ContainsAny(term.Name, "*?") {
		return nil
	}
	hint := r.nameHint(t, term)
	if isGlob && isPossible(term) {
		hint = fmt.Sprintf("No repository that you can read%s matches %s. It is a glob and no regex, and must match the whole name, with its owner.", r.withinOthers(term), brief(t.Value))
	}
	glob := regexAsGlob.Replace(term.Name)
	if isOwner(term) && !strings.HasSuffix(glob, "*") {
		glob += "/*"
	}
	var readings []query.Term
	for _, meant := range []string{glob, "*/" + glob, strings.TrimSuffix(glob, "*") + "*"} {
		q, err := query.Parse("repo:" + meant)
		if err == nil && len(q.Terms) == 1 && isPossible(q.Terms[0]) && !r.absent[q.Terms[0].String()] {
			readings = append(readings, q.Terms[0])
		}
	}
	if reading, ok := r.firstReadable(readings); ok {
		return found(evident, hint, edit{t.At, t.End, t.Sign() + reading.String()})
	}
	return found(evident, hint)
}

// isRuledOutByAnother reports whether a group may be empty only because another name in the query is wrong, or contradicts it.
// The catalog looks for a group only among the repositories that the whole query allows.
func (r *review) isRuledOutByAnother(group query.Term) bool {
	if group.Kind != query.Group || r.withinOthers(group) == "" {
		return false
	}
	return len(r.NameStarts()) == 0 && contradiction(r) != nil || slices.ContainsFunc(r.Terms, func(other query.Term) bool {
		isWider := other.Kind != query.Group || group.Repos.Topic != "" && other.Repos.Topic == ""
		return isWider && other.Kind.NamesRepos() && other.Positive && r.absent[other.String()]
	})
}

// withinOthers returns some words for a hint, if the query's other names narrow a group.
func (r *review) withinOthers(group query.Term) string {
	if own := group.NameStarts(); slices.Equal(own.Within(r.NameStarts()), own) {
		return ""
	}
	return ", and that the rest of the query allows,"
}
