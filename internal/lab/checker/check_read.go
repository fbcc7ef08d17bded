package checker

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func (j judge) read(r *read) {
	switch {
	case r.User == pusher:
		j.pusherReads(r)
	case r.kind() == readToken:
		j.tokenUse(r)
	case r.kind() == readTeam:
		j.team(r)
	default:
		j.repository(r)
	}
}

// tokenUse checks that a token works from its making to its revocation, and at no other time.
func (j judge) tokenUse(r *read) {
	j.refusal("not_found", "unauthenticated")
	valid := across(j.tokens[r.User].during(r.window), func(newest int) certainty { return sure(newest == r.Token) })
	switch {
	case r.is(http.StatusUnauthorized) && valid == certain:
		j.broke(RuleToken, "token %d is refused, though it was made after every revocation", r.Token)
	case r.is(http.StatusNotFound) && valid == impossible:
		j.broke(RuleToken, "token %d works after its revocation", r.Token)
	}
}

func (j judge) team(r *read) {
	j.refusal("not_found")
	if !r.ok() && !r.is(http.StatusNotFound) {
		return
	}
	// A team with no members may be unknown.
	var members []string
	if r.ok() {
		members = r.Team.Members
		j.current(r.Team.ETag, j.teamVersions[r.Name])
	}
	if !slices.ContainsFunc(j.teams[r.Name].during(r.window), func(had []string) bool { return sameSet(had, members) }) {
		j.broke(RuleAccess, "its members are stale: %q", members)
	}
}

// repository checks a read of a repository's state, of a file or of a folder.
func (j judge) repository(r *read) {
	// The API leaves open whether a binary file, which has no text, is sent or refused.
	asBinary := r.kind() == readFile && r.is(http.StatusBadRequest)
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
		if r.is(http.StatusNotFound) && min(readable, j.canRead(r.User, repo, taken)) == certain {
			j.notFound(r, j.visible(r.User, repo, r.Snapshot, taken))
		}
	}
	asUnindexed := r.Refusal != nil && r.Refusal.NotIndexed
	if !r.ok() && !asBinary && !asUnindexed {
		return
	}
	if len(meant) == 0 {
		j.broke(RuleAccess, "the caller can read no repository of that name")
		return
	}
	meant = slices.DeleteFunc(meant, func(repo *repository) bool { return j.barredThen(r.User, repo, r.Snapshot, taken) })
	if len(meant) == 0 {
		j.broke(RuleSnapshot, "the caller couldn't read it when the snapshot was taken, and got %.300s", r.answer())
		return
	}
	if asUnindexed {
		j.explain(r, meant, taken, RuleInCommit, func(c *commit) bool { return c.id == "" })
		return
	}
	switch r.kind() {
	case readRepo:
		j.state(r, meant, taken)
	case readTree:
		j.explain(r, meant, taken, RuleInCommit, func(c *commit) bool { return c.id == r.Tree.Commit && lists(r.Tree, c) })
	case readFile:
		j.explain(r, meant, taken, RuleInCommit, func(c *commit) bool {
			text := j.texts[c.tree[r.Path]]
			return text != nil && (text.Binary || r.ok() && text.Whole == normalized(r.Text))
		})
	}
}

func (j judge) notFound(r *read, visible []*commit) {
	switch {
	case r.kind() == readFile && !slices.ContainsFunc(visible, func(c *commit) bool { return c.tree[r.Path] == "" }):
		j.broke(RuleComplete, "the file isn't found, though %s has it", visible[0].id)
	case r.kind() != readFile && (r.Snapshot == "" || visible[0].id != ""):
		j.broke(RuleDurable, "the repository isn't found")
	}
}

// explain requires that an answer fits a commit that the caller may see, and returns all that it fits.
func (j judge) explain(r *read, meant []*repository, taken window, otherwise Rule, fits func(*commit) bool) (fitting []*commit) {
	var indexed []*commit
	for _, repo := range meant {
		indexed = append(indexed, j.indexed(repo, r.Snapshot, taken)...)
		for _, c := range j.visible(r.User, repo, r.Snapshot, taken) {
			if fits(c) {
				fitting = append(fitting, c)
			}
		}
	}
	if len(fitting) > 0 {
		return fitting
	}
	i := slices.IndexFunc(indexed, fits)
	switch {
	case i < 0:
		j.broke(otherwise, "no commit from %q on explains the answer %.300s", indexed[0].id, r.answer())
	case j.canRead(r.User, indexed[i].repo, taken) == impossible:
		j.broke(RuleSnapshot, "it shows %s, which the caller couldn't read when the snapshot was taken", indexed[i].id)
	default:
		j.broke(RuleReplaced, "it shows %s, which was replaced before the caller was let in", indexed[i].id)
	}
	return nil
}

func (r *read) answer() string {
	switch {
	case r.Repo != nil:
		return fmt.Sprintf("%+v", *r.Repo)
	case r.Tree != nil:
		return fmt.Sprintf("%+v", *r.Tree)
	}
	return fmt.Sprintf("%q %s", r.Text, r.outcome())
}

// lists reports whether a listing is exactly the commit's top folder.
func lists(tree *contract.Tree, c *commit) bool {
	listed, held := map[string]string{}, map[string]string{}
	for _, entry := range tree.Entries {
		listed[entry.Name] = entry.Blob
	}
	for path, blob := range c.tree {
		name, _, inFolder := strings.Cut(path, "/")
		if inFolder {
			blob = ""
		}
		// JSON has U+FFFD in place of bytes that aren't UTF-8.
		held[strings.ToValidUTF8(name, "\uFFFD")] = blob
	}
	return maps.Equal(listed, held)
}

// normalized reads \r\n as \n, since the API leaves open which of them a file's text has.
func normalized(text []byte) string { return strings.ReplaceAll(string(text), "\r\n", "\n") }

func (j judge) state(r *read, meant []*repository, taken window) {
	var acknowledged []*commit
	var versions register[version]
	public := false
	for _, repo := range meant {
		acknowledged = append(acknowledged, repo.lastKnown(r.Start).onwards(r.End)...)
		public = public || slices.Contains(repo.public.during(r.window), r.Repo.Public)
		versions = repo.versions
	}
	if !hasCommit(acknowledged, r.Repo.Acknowledged) {
		j.broke(j.ruleForStranger(r.Repo.Acknowledged, RuleDurable), "acknowledged_commit is %q, after %q landed", r.Repo.Acknowledged, acknowledged[0].id)
	}
	if !public || r.Repo.Name != r.Name {
		j.broke(RuleAccess, "its settings are stale: %+v", *r.Repo)
	}
	if r.User == admin && len(meant) == 1 {
		j.current(r.Repo.ETag, versions)
	}
	fitting := j.explain(r, meant, taken, j.ruleForStranger(r.Repo.Indexed, RuleMonotonic), func(c *commit) bool { return c.id == r.Repo.Indexed })
	if len(fitting) == 1 && r.Snapshot == "" {
		j.lagOf(r.Repo, fitting[0])
	}
}

// lagOf checks a repository's own report of its lag.
func (j judge) lagOf(state *contract.Repo, c *commit) {
	if c == c.repo.heldBack && state.LagSeconds <= 0 {
		j.broke(RuleLag, "it is held back from its new reader, with no lag")
	}
	if overdue := j.overdue(c); state.LagSeconds < (overdue - slack).Seconds() {
		j.broke(RuleLag, "lag_seconds is %.1f, for a push that has waited %v", state.LagSeconds, overdue)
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
