package advice

import (
	"fmt"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// absentRef finds a ref: term that selects nothing. It suggests no query: the default branch's matches would pass for the ref's.
func absentRef(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Qualifier == "" || len(r.absent) == 0 {
		return nil
	}
	at := r.termOf(t)
	if at < 0 || r.Terms[at].Kind != query.Ref || !r.absent[r.Terms[at].String()] {
		return nil
	}
	return found(evident, fmt.Sprintf("%s matches no branch or tag that is indexed here and that you can read. "+
		"Names are in exact case, and only those pushed with --branch or --tag are indexed.", brief(strings.TrimPrefix(r.typed(t), "-"))))
}

// revisionInName finds repo:NAME@REF, as other tools write it, and a ref's long name after repo:.
func revisionInName(r *review, i int) *finding {
	t := r.Tokens[i]
	whole := query.Term{Kind: query.Repo, Name: strings.ToLower(t.Value)}
	at := strings.Index(t.Value, ":")
	if at < 0 {
		at = strings.Index(t.Value, "@")
	}
	if t.Qualifier != "repo" || t.Negated || at < 0 || at == len(t.Value)-1 || (isPossible(whole) && !r.absent[whole.String()]) {
		return nil
	}
	repo := query.Term{Kind: query.Repo, Name: strings.ToLower(t.Value[:at])}
	if !isPossible(repo) {
		return nil
	}
	if _, isReadable := r.firstReadable([]query.Term{repo}); !isReadable {
		return nil
	}
	return found(evident, "repo: takes only a repository's name. Choose a branch or a tag with ref:.",
		edit{t.At, t.End, repo.String() + " ref:" + asValue(t.Value[at+1:])})
}
