package checker

import (
	"net/http"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func (j judge) read(r *read) {
	// The API leaves open whether a binary file, which has no text, is sent or refused.
	asBinary := r.Path != "" && r.is(http.StatusBadRequest)
	if !asBinary {
		j.refusal("not_found", "snapshot_expired")
	}
	taken, given := j.snapshots[r.Snapshot]
	if !given {
		taken = r.window
	}
	j.expiry(taken.Start)
	// A name that is deleted and used again may mean either of two repositories.
	var meant []*repository
	for _, repo := range j.alive(r.window) {
		readable := j.canReadAs(r.User, repo, r.Name, r.window)
		if readable != impossible {
			meant = append(meant, repo)
		}
		if readable == certain && r.is(http.StatusNotFound) {
			j.notFound(r, j.indexed(repo, r.Snapshot, taken))
		}
	}
	switch {
	case !r.ok() && !asBinary:
	case len(meant) == 0:
		j.broke(RuleAccess, "the caller can read no repository of that name")
	case r.Repo != nil:
		j.state(r, meant, taken)
	default:
		j.file(r, meant, taken)
	}
}

func (j judge) notFound(r *read, indexed []*commit) {
	switch {
	case r.Path != "" && !slices.ContainsFunc(indexed, func(c *commit) bool { return c.tree[r.Path] == "" }):
		j.broke(RuleComplete, "the file isn't found, though %s has it", indexed[0].id)
	case r.Path == "" && (r.Snapshot == "" || indexed[0].id != ""):
		j.broke(RuleDurable, "the repository isn't found")
	}
}

func (j judge) file(r *read, meant []*repository, taken window) {
	for _, repo := range meant {
		for _, c := range j.indexed(repo, r.Snapshot, taken) {
			if text := j.texts[c.tree[r.Path]]; text != nil && (text.Binary || r.ok() && text.Whole == normalized(r.Text)) {
				return
			}
		}
	}
	j.broke(RuleInCommit, "no commit that may be indexed explains the answer %.200q %s", r.Text, r.outcome())
}

// normalized reads \r\n as \n, since the API leaves open which of them a file's text has.
func normalized(text []byte) string { return strings.ReplaceAll(string(text), "\r\n", "\n") }

func (j judge) state(r *read, meant []*repository, taken window) {
	var acknowledged, indexed []*commit
	public := false
	for _, repo := range meant {
		acknowledged = append(acknowledged, repo.lastKnown(r.Start).onwards(r.End)...)
		indexed = append(indexed, j.indexed(repo, r.Snapshot, taken)...)
		public = public || slices.Contains(repo.public.during(r.window), r.Repo.Public)
	}
	if !hasCommit(acknowledged, r.Repo.Acknowledged) {
		j.broke(j.ruleForStranger(r.Repo.Acknowledged, RuleDurable), "acknowledged_commit is %q, after %q landed", r.Repo.Acknowledged, acknowledged[0].id)
	}
	if !hasCommit(indexed, r.Repo.Indexed) {
		j.broke(j.ruleForStranger(r.Repo.Indexed, RuleMonotonic), "indexed_commit is %q, after %q was shown", r.Repo.Indexed, indexed[0].id)
	}
	if !public || r.Repo.Name != r.Name {
		j.broke(RuleAccess, "its settings are stale: %+v", *r.Repo)
	}
	j.lagOf(r.Repo, r.Snapshot == "")
}

// lagOf checks a repository's own report of its lag.
func (j judge) lagOf(state *contract.Repo, fresh bool) {
	if c := j.commits[state.Indexed]; c != nil && fresh {
		if overdue := j.overdue(c); state.LagSeconds < (overdue - slack).Seconds() {
			j.broke(RuleLag, "lag_seconds is %.1f, for a push that has waited %v", state.LagSeconds, overdue)
		}
	}
}

func hasCommit(commits []*commit, id string) bool {
	return slices.ContainsFunc(commits, func(c *commit) bool { return c.id == id })
}

// ruleForStranger tells a commit that can't have landed from one that is merely too old.
func (j judge) ruleForStranger(id string, otherwise Rule) Rule {
	if c := j.commits[id]; id != "" && (c == nil || c.sent > j.call.End) {
		return RuleAtomic
	}
	return otherwise
}
