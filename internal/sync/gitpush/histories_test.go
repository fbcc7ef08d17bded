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
// it deletes no ref that the source still has, it gives readers no commit that the project doesn't list, and it reports whatever
// it leaves different from the source. Refusing everything would do that, so ordinary work must also be followed,
// and a clone of the project is never refused while it has readers, whatever it holds and even if its origin is away.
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
				require.NotZero(t, h.listedPushes, "no push has gone by the origin")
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
	// isWhole says that the workspace is a whole clone of the project, with its remote.
	isWhole bool
	// isRefusing says that the server refuses refs.
	isRefusing bool
	// isAway says that upstream can't be reached.
	isAway bool
	// ProjectNote is what the server records of a clone whose origin is upstream.
	ProjectNote string
	// listedPushes counts those that have given readers a commit of upstream's.
	listedPushes int
	// isInStep says that the last push left nothing out.
	isInStep bool
	// atRequest is called once each request has had its effect, and says whether its answer is lost.
	atRequest atomic.Pointer[func() bool]
}

func newHistory(t *testing.T, seed uint64, start func(*testing.T, func() bool) historyServer) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), isWhole: true}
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
	h.ProjectNote = h.repo().Origin.Remote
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
func (h *history) refs() commits { return refsOf(h.Dir) }

func refsOf(repo pushtest.Dir) commits {
	return git.ParseRefs(repo.Git("for-each-ref", "--format=%(objectname) %(refname)", "refs/heads", "refs/tags"))
}

func (h *history) anyRef() string {
	return h.oneOf(append(slices.Sorted(maps.Keys(h.refs())), "HEAD")...)
}

func (h *history) hasForeignFiles() bool {
	return strings.Contains(h.Git("log", "--branches", "--tags", "HEAD", "--format=", "--name-only"), foreign)
}

func (h *history) hasUpstreamAsOrigin() bool {
	return slices.Contains(strings.Fields(h.Git("remote")), "origin") && h.Git("remote", "get-url", "origin") == h.upstreamURL()
}

// isGuarded reports a repository that was shared as the project's. One that was shared as a fork's, or with no remote, follows that.
func (h *history) isGuarded() bool {
	repo := h.repo()
	return len(repo.Readers) > 0 && repo.Origin.Remote == h.ProjectNote
}

// asColleague works in a clone of upstream's main, which the workspace knows nothing of.
func (h *history) asColleague(work func(colleague pushtest.Dir)) {
	colleague := pushtest.Folder(h.t, h.t.TempDir(), nil)
	colleague.Git("clone", h.upstream.Path, ".")
	work(colleague)
	colleague.Git("push", "--force", "origin", "main")
}

func (h *history) cloneAfresh(url string, flags ...string) {
	require.NoError(h.t, os.RemoveAll(h.Path))
	h.upstream.Git(slices.Concat([]string{"clone"}, flags, []string{url, h.Path})...)
	h.isWhole = url == h.upstreamURL() && len(flags) == 0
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
	"git push": func(h *history) {
		if ref := h.anyRef(); h.isWhole && ref != "HEAD" && !h.hasForeignFiles() {
			h.Git("push", "--force", "origin", ref)
		}
	},
	"a colleague pushes": func(h *history) {
		h.asColleague(func(colleague pushtest.Dir) { colleague.Commit(h.newFile("own-")) })
	},
	"a colleague pushes with force": func(h *history) {
		h.asColleague(func(colleague pushtest.Dir) {
			colleague.Git("commit", "--amend", "--allow-empty", "--message", h.newName("Amended "))
		})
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
	"take the fork's files": func(h *history) {
		h.Git("checkout", h.fetchFork(), "--", foreign+"*")
		h.Git("commit", "--message=Taken")
	},
	"retype the fork's work, which leaves no sign": func(h *history) { h.Commit(h.newFile(foreign)) },
	"put the fork under origin's name": func(h *history) {
		commit := h.fetchFork()
		h.Git("update-ref", "refs/remotes/origin/main", commit)
		h.Git("switch", "--force-create", "main", commit)
	},
	"origin is away for a while": func(h *history) {
		require.NoError(h.t, os.Rename(h.upstream.Join("objects"), h.upstream.Join("away")))
		h.isAway = true
		h.Commit(h.newFile(h.oneOf("own-", foreign)))
		h.pushAndCheck(false)
		h.isAway = false
		require.NoError(h.t, os.Rename(h.upstream.Join("away"), h.upstream.Join("objects")))
	},
	"point origin at the fork for a while": func(h *history) {
		if h.isWhole {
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
			h.isWhole = false
		}
	},
	"expire the reflogs": func(h *history) { h.Prune() },
	"push upstream, and clone afresh": func(h *history) {
		if h.isWhole && !h.hasForeignFiles() {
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
		h.isWhole = false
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
		h.isRefusing = true
		h.pushAndCheck(false)
		h.server.refuse(false)
		h.isRefusing = false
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
	h.pushAndCheck(isOrdinary && h.isInStep && h.isWhole && isClean)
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
	// To name a clone whose only remote is the fork, or that has none, would give the readers whatever comes there.
	if !slices.Contains(strings.Fields(h.Git("remote")), "origin") {
		h.Git("remote", "add", "origin", h.upstreamURL())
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
	before, refsBefore, isGuarded := h.repo(), h.indexedRefs(), h.isGuarded()
	foreignBefore := h.foreignFilesIndexed()
	source, err := gitpush.Open(h.Path)
	require.NoError(h.t, err)
	result, err := gitpush.Push(ctx, h.server.pusher, source, h.options)
	h.t.Log("  push:", err, result.Stale)

	after, refsAfter, listed := h.repo(), h.indexedRefs(), commits{}
	if !h.isAway {
		listed = refsOf(h.upstream)
	}
	if isGuarded {
		require.Subset(h.t, foreignBefore, h.foreignFilesIndexed(), "a reader has gained another project's file")
		if after.AcknowledgedCommit != before.AcknowledgedCommit {
			require.Contains(h.t, slices.Collect(maps.Values(listed)), after.AcknowledgedCommit, "readers have a commit that the project doesn't list")
			h.listedPushes++
		}
		for ref, commit := range refsAfter {
			require.Contains(h.t, []string{refsBefore[ref], listed[ref]}, commit, "readers have %s at a commit that the project doesn't list", ref)
		}
	}
	for ref := range refsBefore {
		if refsAfter[ref] != "" || ref == api.BranchPrefix+after.Branch {
			continue
		}
		// Where others can read, a clone's source is its origin.
		if h.refs()[ref] != "" {
			require.NotEmpty(h.t, before.Readers, "the source still has %s", ref)
			require.NotEmpty(h.t, h.Git("remote"), "the source still has %s", ref)
			require.True(h.t, h.options.Refs.Has(ref), "no glob selects %s", ref)
			require.True(h.t, source.WhyOtherClone(h.t.Context(), &before) == "", "another project's clone has deleted %s", ref)
			remotes := strings.Fields(h.Git("remote"))
			if slices.Contains(remotes, "origin") {
				remotes = []string{"origin"}
			}
			require.Len(h.t, remotes, 1, "%s has gone though no remote is its origin", ref)
			require.Empty(h.t, h.Git("ls-remote", remotes[0], ref), "its origin still has %s", ref)
		}
		if h.hasUpstreamAsOrigin() && before.Origin.Remote == h.ProjectNote {
			require.False(h.t, h.isAway, "%s has gone while its origin couldn't be asked", ref)
			require.NotContains(h.t, listed, ref, "its origin still has it")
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
	if h.isWhole && !h.isAway && len(h.repo().Readers) == 0 {
		h.Git("fetch", "origin") // Without readers, a ref that the clone has deleted moves only as far as the clone has fetched.
	}
	goesByOrigin := h.isGuarded() && h.hasUpstreamAsOrigin()
	result, err := h.push(h.t.Context())
	h.isInStep = mustFollow
	if goesByOrigin && !h.isRefusing {
		// Only a fresh clone that is made after a force-push of all that Spur knows has no way to show that it is of the same project.
		isUnlinked := api.HasCode(err, api.CodeHasReaders) && !h.holdsEarlierCommit()
		if !isUnlinked {
			require.NoError(h.t, err, "a clone of the project is refused")
		}
		h.isInStep = mustFollow && err == nil
	} else if mustFollow {
		require.NoError(h.t, err, "ordinary work is refused")
		for _, left := range result.LeftOut {
			require.NotContains(h.t, h.refs(), left.Ref, "ordinary work is left out")
		}
	}
	if err == nil && (goesByOrigin || result.OriginRef != "" || result.Stale != "") {
		h.checkListed(result, goesByOrigin)
		return
	}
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

func (h *history) holdsEarlierCommit() bool {
	repo, clone := h.repo(), git.Repo{Dir: h.Join(".git")}
	return clone.Holds(h.t.Context(), repo.AcknowledgedCommit) || clone.Holds(h.t.Context(), repo.Origin.Held)
}

// checkListed checks a push that went by an origin. If that is upstream, the index must have what it lists.
func (h *history) checkListed(result gitpush.Result, isUpstream bool) {
	repo := h.repo()
	require.Equal(h.t, result.Commit, repo.AcknowledgedCommit)
	require.Equal(h.t, result.Stale != "", repo.SyncError != "", "the server and the user are told different things")
	if !isUpstream {
		return
	}
	if h.isAway {
		require.NotEmpty(h.t, result.Stale, "its origin is away")
		return
	}
	listed, local, indexed := refsOf(h.upstream), h.refs(), h.indexedRefs()
	require.Equal(h.t, listed[result.OriginRef], repo.AcknowledgedCommit)
	if tip, exists := listed[api.BranchPrefix+repo.Branch]; exists {
		require.Equal(h.t, tip, repo.AcknowledgedCommit, "the default branch has the name of another commit")
	}
	hasHead := strings.Contains(h.upstream.Git("rev-list", repo.AcknowledgedCommit), h.Git("rev-list", "--max-count=1", "--ignore-missing", "HEAD", "--"))
	require.True(h.t, hasHead || result.Stale != "", "it is behind HEAD, and doesn't say so")
	for _, ref := range slices.Concat(slices.Collect(maps.Keys(local)), slices.Collect(maps.Keys(indexed))) {
		isLeftOut := slices.ContainsFunc(result.LeftOut, func(left gitpush.LeftOutRef) bool { return left.Ref == ref })
		switch {
		case !h.options.Refs.Has(ref), ref == api.BranchPrefix+repo.Branch:
		case listed[ref] == "":
			require.True(h.t, isLeftOut, "%s isn't reported", ref)
			require.NotContains(h.t, indexed, ref, "readers keep a ref that the project doesn't list")
		case !isLeftOut || !h.isRefusing:
			require.Equal(h.t, listed[ref], indexed[ref], ref)
		}
	}
}
