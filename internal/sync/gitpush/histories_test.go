package gitpush_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// Random histories of one workspace, with a push by its path after each step. Every push must hold to three rules:
// it deletes no ref that the source still has, it gives no reader another project's file, and it reports whatever
// it leaves different from the source. Refusing everything would do that, so ordinary work must also be followed.
func TestRandomGitLosesNothingLeaksNothingAndHidesNothing(t *testing.T) {
	tier.Integration(t)
	const steps = 80
	for _, kind := range []struct {
		name  string
		seeds uint64
		start func(*testing.T, func() bool) historyServer
	}{{"model", 12, startModel}, {"cluster", 3, startCluster}} {
		for seed := range kind.seeds {
			t.Run(fmt.Sprint(kind.name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed, kind.start)
				for range steps {
					h.step()
				}
			})
		}
	}
}

// foreign begins the name of each file of the fork, and of the unrelated project.
const foreign = "foreign-"

type history struct {
	// Dir is the workspace. upstream is the project's bare repository.
	pushtest.Dir
	upstream, fork, unrelated pushtest.Dir

	t       *testing.T
	random  *rand.Rand
	server  historyServer
	options gitpush.Options
	names   int
	// hasEvidence says that the workspace is a whole clone of the project, with its remote and all its reflogs.
	hasEvidence bool
	// isInStep says that the last push left nothing out.
	isInStep bool
	// atRequest is called once each request has had its effect, and says whether its answer is lost.
	atRequest atomic.Pointer[func() bool]
}

func newHistory(t *testing.T, seed uint64, start func(*testing.T, func() bool) historyServer) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), hasEvidence: true}
	h.server = start(t, func() bool {
		loses := h.atRequest.Load()
		return loses != nil && (*loses)()
	})
	h.options.Refs = gitpush.Selecting(t, "*", "*")
	h.upstream = pushtest.Init(t, t.TempDir(), "--bare")
	h.Dir = pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	h.Git("remote", "add", "origin", h.upstreamURL())
	h.Commit(files{"project": "ours"})
	h.Commit(h.newFile("own-"))
	h.Git("push", "origin", "main")
	h.fork = pushtest.Folder(t, t.TempDir(), nil)
	h.fork.Git("clone", h.upstream.Path, ".")
	h.unrelated = pushtest.Init(t, t.TempDir())
	h.unrelated.Commit(files{"project": "theirs", foreign + "root": "secret"})
	h.pushAndCheck(true)
	h.setReaders("user:ann")
	return h
}

func (h *history) upstreamURL() string { return "file://" + h.upstream.Path }

func (h *history) newName(prefix string) string {
	h.names++
	return fmt.Sprint(prefix, h.names)
}

func (h *history) newFile(prefix string) files {
	name := h.newName(prefix)
	return files{name: name}
}

func (h *history) oneOf(choices ...string) string { return choices[h.random.IntN(len(choices))] }

// refs returns the workspace's commits by the refs' whole names.
func (h *history) refs() commits {
	return git.ParseRefs(h.Git("for-each-ref", "--format=%(objectname) %(refname)", "refs/heads", "refs/tags"))
}

func (h *history) anyRef() string {
	return h.oneOf(append(slices.Sorted(maps.Keys(h.refs())), "HEAD")...)
}

func (h *history) hasForeignFiles() bool {
	return strings.Contains(h.Git("log", "--branches", "--tags", "HEAD", "--format=", "--name-only"), foreign)
}

func (h *history) cloneAfresh(url string, flags ...string) {
	require.NoError(h.t, os.RemoveAll(h.Path))
	h.upstream.Git(slices.Concat([]string{"clone"}, flags, []string{url, h.Path})...)
	h.hasEvidence = url == h.upstreamURL() && len(flags) == 0
}

// fetchFork returns a new commit of the fork, which has come in one of the usual ways.
func (h *history) fetchFork() string {
	commit := h.fork.Commit(h.newFile(foreign))
	switch h.random.IntN(3) {
	case 0:
		h.Git("remote", "add", "--fetch", h.newName("private"), h.fork.Path)
	case 1:
		h.Git("fetch", h.fork.Path)
	default:
		h.Git("fetch", "--no-write-fetch-head", h.fork.Path, "main:"+h.newName("refs/pull/"))
	}
	return commit
}

var ordinaryWork = map[string]func(*history){
	"commit": func(h *history) { h.Commit(h.newFile("own-")) },
	"amend":  func(h *history) { h.Git("commit", "--amend", "--allow-empty", "--message", h.newName("Amended ")) },
	"branch": func(h *history) { h.Git("switch", "--create", h.newName(h.oneOf("fix/", "release/"))) },
	"tag":    func(h *history) { h.Git("tag", h.newName(h.oneOf("v", "nightly"))) },
	"switch": func(h *history) { h.Git("checkout", strings.TrimPrefix(h.anyRef(), api.BranchPrefix)) },
	"detach behind a new commit": func(h *history) {
		h.Commit(h.newFile("own-"))
		h.Git("switch", "--detach", "HEAD~")
	},
	"delete a ref": func(h *history) {
		if ref := h.anyRef(); ref != "HEAD" && ref != h.Git("rev-parse", "--symbolic-full-name", "HEAD") {
			h.Git("update-ref", "-d", ref)
		}
	},
	"copy own work": func(h *history) {
		base := h.Git("rev-parse", "HEAD")
		h.Git("switch", "--detach")
		side := h.Commit(h.newFile("own-"))
		h.Git("switch", "--create", h.newName("fix/"), base)
		h.Commit(h.newFile("own-"))
		h.Git(append(strings.Fields(h.oneOf("rebase", "cherry-pick", "merge --no-edit", "merge --squash")), side)...)
		h.Commit(nil)
	},
	"commit in a second work tree": func(h *history) {
		second := pushtest.Folder(h.t, h.t.TempDir(), nil)
		h.Git("worktree", "add", "-b", h.newName("fix/"), second.Path)
		second.Commit(h.newFile("own-"))
		h.Git("worktree", "remove", second.Path)
	},
	"change the globs": func(h *history) {
		h.options.Refs = gitpush.Selecting(h.t, h.oneOf("*", "release/*"), h.oneOf("*", "v*"))
		if h.random.IntN(4) == 0 {
			h.options.Refs = gitpush.Selection{}
		}
	},
}

var upsets = map[string]func(*history){
	"check out the fork": func(h *history) {
		h.Git("switch", "--create", h.newName("release/"), h.fetchFork())
	},
	"tag the fork":         func(h *history) { h.Git("tag", h.newName("v"), h.fetchFork()) },
	"cherry-pick the fork": func(h *history) { h.Git("cherry-pick", h.fetchFork()) },
	// Once the fork's commits are gone, nothing tells this from files that were written here. So it is undone.
	"take the fork's files": func(h *history) {
		h.Git("checkout", h.fetchFork(), "--", foreign+"*")
		h.Git("commit", "--message=Taken") // With the fork's message, it could be the fork's very commit.
		h.pushAndCheck(false)
		h.Git("reset", "--hard", "HEAD~")
	},
	"point origin at the fork for a while": func(h *history) {
		if h.hasEvidence {
			h.fork.Commit(h.newFile(foreign))
			h.Git("-c", "url."+h.fork.Path+".insteadOf="+h.upstreamURL(), "fetch", "origin")
			h.Git("switch", "--create", h.newName("release/"), "origin/main")
			h.Git("fetch", "origin")
		}
	},
	"remove a remote": func(h *history) {
		if names := strings.Fields(h.Git("remote")); len(names) > 0 {
			h.Git("remote", "remove", h.oneOf(names...))
			h.Git("fetch", ".", "HEAD")
			h.hasEvidence = false
		}
	},
	"expire the reflogs": func(h *history) {
		h.Prune()
		h.hasEvidence = false
	},
	"push upstream, and clone afresh": func(h *history) {
		if h.hasEvidence && !h.hasForeignFiles() {
			h.Git("push", "--force", "--tags", "origin", "HEAD:refs/heads/main")
		}
		h.cloneAfresh(h.upstreamURL())
	},
	"clone a part": func(h *history) { h.cloneAfresh(h.upstreamURL(), h.oneOf("--depth=1", "--single-branch")) },
	"clone the fork": func(h *history) {
		h.fork.Commit(h.newFile(foreign))
		h.cloneAfresh(h.fork.Path)
	},
	"clone another project": func(h *history) { h.cloneAfresh(h.unrelated.Path) },
	"have no branch for a while": func(h *history) {
		head := h.Git("rev-parse", "HEAD")
		h.Git("switch", "--orphan", h.newName("unborn"))
		for ref := range h.refs() {
			if strings.HasPrefix(ref, api.BranchPrefix) {
				h.Git("update-ref", "-d", ref)
			}
		}
		h.hasEvidence = false
		h.pushAndCheck(false)
		h.Git("switch", "--create", "main", head)
	},
	"grant or revoke": func(h *history) {
		if len(h.repo().Readers) == 0 {
			h.setReaders("user:ann")
		} else {
			h.setReaders()
		}
	},
	"the server refuses refs": func(h *history) {
		h.Commit(h.newFile("own-"))
		h.Git("tag", "--force", "v0")
		h.server.refuse(true)
		h.pushAndCheck(false)
		h.server.refuse(false)
	},
}

func (h *history) step() {
	isOrdinary := h.random.IntN(3) > 0
	moves := upsets
	if isOrdinary {
		moves = ordinaryWork
	}
	name := h.oneOf(slices.Sorted(maps.Keys(moves))...)
	h.t.Log(name)
	moves[name](h)
	if h.random.IntN(5) == 0 {
		h.pushAndKill()
	}
	isClean := !h.hasForeignFiles()
	h.pushAndCheck(isOrdinary && h.isInStep && h.hasEvidence && isClean)
	if !isOrdinary {
		h.isInStep = false
	}
	switch {
	case h.isInStep || h.random.IntN(2) == 0:
	case isClean:
		h.settle()
	default:
		h.t.Log("start again")
		h.cloneAfresh(h.upstreamURL())
	}
}

// settle does what a refusal advises, which must work.
func (h *history) settle() {
	h.t.Log("name it")
	// To name a clone whose only remote is the fork would give the readers the fork.
	if names := strings.Fields(h.Git("remote")); !slices.Contains(names, "origin") {
		for _, name := range names {
			h.Git("remote", "remove", name)
		}
	}
	options := h.options
	options.DropRefs = len(h.foreignFilesIndexed()) > 0
	options.KeepRefs = !options.DropRefs
	result, err := h.pushByName(options)
	if err != nil && strings.Contains(err.Error(), "its remote has moved them") {
		for _, left := range result.LeftOut {
			if left.IsStale {
				require.NotContains(h.t, h.refs(), left.Ref)
				require.NoError(h.t, h.server.admin.DeleteRepo(h.t.Context(), api.LongName("o/r", left.Ref)))
			}
		}
		_, err = h.pushByName(options)
	}
	require.NoError(h.t, err)
	h.isInStep = true
}

func (h *history) foreignFilesIndexed() []string {
	return slices.DeleteFunc(h.server.paths(), func(name string) bool { return !strings.HasPrefix(name, foreign) })
}

// repo is zero until the first push.
func (h *history) repo() api.Repo {
	repo, err := gitpush.Lookup(h.t.Context(), h.server.admin, "o/r")
	require.NoError(h.t, err)
	return *cmp.Or(repo, &api.Repo{})
}

func (h *history) indexedRefs() commits {
	refs, err := gitpush.ListRefs(h.t.Context(), h.server.admin, "o/r")
	require.NoError(h.t, err)
	indexed := commits{}
	for _, ref := range refs {
		indexed[ref.Ref] = ref.AcknowledgedCommit
	}
	return indexed
}

func (h *history) setReaders(readers ...string) {
	patch := api.RepoPatch{Readers: new(append([]string{}, readers...))}
	require.NoError(h.t, h.server.admin.PatchRepo(h.t.Context(), "o/r", patch))
}

func (h *history) pushByName(options gitpush.Options) (gitpush.Result, error) {
	source, err := gitpush.Open(h.Path)
	require.NoError(h.t, err)
	source.NameAs("o/r")
	return gitpush.Push(h.t.Context(), h.server.pusher, source, options)
}

// push checks the two rules that hold however a push ends.
func (h *history) push(ctx context.Context) (gitpush.Result, error) {
	refsBefore, isShared := h.indexedRefs(), len(h.repo().Readers) > 0
	// Readers who have been given the fork may see more of it.
	isGuarded := isShared && len(h.foreignFilesIndexed()) == 0
	source, err := gitpush.Open(h.Path)
	require.NoError(h.t, err)
	result, err := gitpush.Push(ctx, h.server.pusher, source, h.options)
	h.t.Log("  push:", err)

	if isGuarded {
		require.Empty(h.t, h.foreignFilesIndexed(), "a reader has gained another project's file")
	}
	refsAfter, branch := h.indexedRefs(), h.repo().Branch
	for ref := range h.refs() {
		if refsBefore[ref] != "" && ref != api.BranchPrefix+branch {
			require.Contains(h.t, refsAfter, ref, "the source still has it")
		}
	}
	return result, err
}

// pushAndKill ends a push between one of its requests and the answer.
func (h *history) pushAndKill() {
	ctx, kill := context.WithCancel(h.t.Context())
	defer kill()
	var left atomic.Int64
	left.Store(h.random.Int64N(8))
	h.atRequest.Store(new(func() bool {
		if left.Add(-1) < 0 {
			kill()
		}
		return ctx.Err() != nil
	}))
	defer h.atRequest.Store(nil)
	_, _ = h.push(ctx)
}

func (h *history) pushAndCheck(mustFollow bool) {
	result, err := h.push(h.t.Context())
	if mustFollow {
		require.NoError(h.t, err, "ordinary work is refused")
		require.Empty(h.t, result.LeftOut, "ordinary work is left out")
	}
	h.isInStep = mustFollow
	if err != nil {
		return
	}
	repo, atSource, indexed := h.repo(), h.refs(), h.indexedRefs()
	require.True(h.t, result.IsOf(h.Git("rev-list", "--max-count=1", "--ignore-missing", "HEAD", "--")))
	require.Equal(h.t, result.Commit, repo.AcknowledgedCommit)
	if result.IsOf("") {
		require.Empty(h.t, indexed)
		return
	}
	if tip, exists := atSource[api.BranchPrefix+repo.Branch]; exists {
		require.Equal(h.t, tip, repo.AcknowledgedCommit, "the default branch has the name of another commit")
		delete(atSource, api.BranchPrefix+repo.Branch)
	}
	isExcused := func(ref, _ string) bool {
		return !h.options.Refs.Has(ref) || slices.ContainsFunc(result.LeftOut, func(left gitpush.LeftOutRef) bool { return left.Ref == ref })
	}
	maps.DeleteFunc(atSource, isExcused)
	maps.DeleteFunc(indexed, isExcused)
	require.Equal(h.t, atSource, indexed, "a difference isn't reported")
}
