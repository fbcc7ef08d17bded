package gitpush_test

import (
	"cmp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// oracle knows, from git alone, what readers may see: no commit that wasn't both checked out and on the origin's
// recorded branch, or else vouched for by a name, a hook, or a repository that has no remote. A ref goes by its own name.
type oracle struct {
	// had has the commits that the workspace had at some push, by ref. HEAD's have no name.
	had map[git.Ref]bool
	// vouched has the commits that needed no origin, and byOrigin those that readers have been seen to get by one.
	vouched  map[string]bool
	byOrigin map[git.Ref]bool
	// stays has those of the vouched commits that their origin isn't known to have had. It can withdraw any other.
	stays map[string]bool
}

func newOracle() oracle {
	return oracle{had: map[git.Ref]bool{}, vouched: map[string]bool{}, byOrigin: map[git.Ref]bool{}, stays: map[string]bool{}}
}

func (h *history) head() string {
	return h.Git("rev-list", "--max-count=1", "--ignore-missing", "HEAD", "--")
}

// voucher is what a push has in place of its origin's word.
type voucher int

const (
	noVoucher voucher = iota
	byName
	byTrust
)

// noteClone comes before each push.
func (h *history) noteClone(by voucher) {
	hasRemote := h.Git("remote") != ""
	// To lose its remote makes a repository its own origin only while it is private.
	if !hasRemote && !h.isGuarded() || h.isTrusted {
		by = byTrust
	}
	refs := h.refs()
	refs[""] = h.head()
	for name, commit := range refs {
		h.oracle.had[git.Ref{Name: name, Commit: commit}] = true
		if by == noVoucher || name != "" && !h.options.Refs.Has(name) && hasRemote {
			continue
		}
		h.oracle.vouched[commit] = true
		h.oracle.stays[commit] = h.oracle.stays[commit] || by == byTrust || !h.isKnownAsOrigins(name, commit)
	}
}

// isKnownAsOrigins reports a commit that the project has on the ref that readers would follow. With no readers, the origin
// isn't asked, so the workspace must not look as if it were ahead.
func (h *history) isKnownAsOrigins(name, commit string) bool {
	if !h.hasUpstreamAsOrigin() {
		return false
	}
	names := []string{name}
	if name == "" {
		names = []string{api.BranchPrefix + cmp.Or(h.Git("branch", "--show-current"), h.repo().Branch), "refs/heads/main"}
	}
	listed := refsOf(h.upstream)
	if slices.ContainsFunc(names, func(ref string) bool { return (name != "" || listed[ref] != "") && !hasOnRef(h.upstream, ref, commit) }) {
		return false
	}
	const fetched = "refs/remotes/origin/"
	return len(h.repo().Readers) > 0 || h.Git("for-each-ref", fetched) == "" || h.Git("for-each-ref", "--contains="+commit, fetched) != ""
}

// checkReadable follows each push, however it ends, and each grant.
func (h *history) checkReadable() {
	for name, commit := range h.server.readable() {
		ref := git.Ref{Name: name, Commit: commit}
		if h.oracle.vouched[commit] || h.oracle.byOrigin[ref] {
			continue
		}
		require.True(h.t, h.oracle.had[ref], "readers have %v, which the clone never had", ref)
		origin := h.recordedOrigin()
		if name == "" {
			name = api.BranchPrefix + h.repo().Branch
			if refsOf(origin)[name] == "" {
				name = origin.Git("symbolic-ref", "HEAD")
			}
		}
		require.True(h.t, hasOnRef(origin, name, commit), "readers have %v, which its origin lacks", ref)
		h.oracle.byOrigin[ref] = true
	}
}

// checkKept follows a push that went by the project. Readers must still have each commit that this had vouched for and still has, or a later one.
func (h *history) checkKept(before commits, branch string) {
	after, upstream := h.server.readable(), git.Repo{Dir: h.upstream.Path}
	for name, commit := range before {
		ref := cmp.Or(name, api.BranchPrefix+branch)
		isHidden := name != "" && (after[""] == "" || name == api.BranchPrefix+h.repo().Branch)
		if isHidden || h.oracle.vouched[commit] || !hasOnRef(h.upstream, ref, commit) {
			continue
		}
		isKept := after[name] == commit || upstream.IsAncestor(h.t.Context(), commit, after[name])
		require.True(h.t, isKept, "readers have lost %s of %q, which the project still has, for %q", commit, name, after[name])
	}
}

// recordedOrigin is the project, unless the repository was shared as another's.
func (h *history) recordedOrigin() pushtest.Dir {
	if h.isGuarded() {
		return h.upstream
	}
	remotes := strings.Fields(h.Git("remote"))
	require.NotEmpty(h.t, remotes)
	name := remotes[0]
	if slices.Contains(remotes, "origin") {
		name = "origin"
	}
	return pushtest.Folder(h.t, strings.TrimPrefix(h.Git("remote", "get-url", name), "file://"), nil)
}

func hasOnRef(repo pushtest.Dir, name, commit string) bool {
	tip := refsOf(repo)[name]
	return tip == commit || tip != "" && strings.HasPrefix(name, api.BranchPrefix) && strings.Contains(repo.Git("rev-list", tip), commit)
}
