package gitpush_test

import (
	"cmp"
	"context"
	"flag"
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

var (
	firstSeed    = flag.Uint64("first-seed", 0, "where the random histories of git begin")
	moreSeeds    = flag.Uint64("seeds", 0, "how many of them run on the model")
	clusterSeeds = flag.Uint64("cluster-seeds", 3, "how many of them run on a real cluster")
)

// Random histories of one workspace, with a push by its path after each step. Every push must hold to three rules: it deletes no
// ref that the source still has, it gives readers no commit that the oracle forbids, and it reports whatever it leaves different
// from the source. Refusing everything would do that, so ordinary work must also be followed, and a clone of the project is
// never refused while it has readers, whatever it holds and even if its origin is away.
func TestRandomGitLosesNothingLeaksNothingAndHidesNothing(t *testing.T) {
	tier.Integration(t)
	const steps = 80
	for _, kind := range []struct {
		name  string
		seeds uint64
		start func(*testing.T, func() bool) historyServer
	}{{"model", cmp.Or(*moreSeeds, 12), startModel}, {"cluster", *clusterSeeds, startCluster}} {
		for seed := *firstSeed; seed < *firstSeed+kind.seeds; seed++ {
			t.Run(fmt.Sprint(kind.name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed, kind.start)
				for range steps {
					h.step()
				}
				require.NotEmpty(t, h.oracle.byOrigin, "no push has gone by the origin")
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
	// isTrusted says that the admin trusts the workspace.
	isTrusted bool
	// ProjectNote is what the server records of a clone whose origin is upstream.
	ProjectNote string
	oracle      oracle
	// hasSync says that a sync has reported on the repository, so that a push's wait isn't recorded.
	hasSync bool
	// isInStep says that the last push left nothing out.
	isInStep bool
	// atRequest is called once each request has had its effect, and says whether its answer is lost.
	atRequest atomic.Pointer[func() bool]
}

func newHistory(t *testing.T, seed uint64, start func(*testing.T, func() bool) historyServer) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), isWhole: true, oracle: newOracle()}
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
	h.pushAndCheck(true)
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

// checkOutAsJob gives the workspace upstream's main, in one of the ways of CI.
func (h *history) checkOutAsJob() {
	way := h.oneOf("--mirror", "--bare", "git fetch; git switch --detach origin/main", "git fetch; git switch -c build origin/main",
		"git fetch --depth=1 "+h.upstreamURL()+" main; git checkout FETCH_HEAD")
	if strings.HasPrefix(way, "--") {
		h.cloneAfresh(h.upstreamURL(), way)
		return
	}
	require.NoError(h.t, os.RemoveAll(h.Path))
	h.Dir, h.isWhole = pushtest.Init(h.t, h.Path), false
	h.Git("remote", "add", "origin", h.upstreamURL())
	runScript(h.Dir, way)
}

func (h *history) purge() {
	h.asColleague(func(colleague pushtest.Dir) {
		if colleague.Git("rev-list", "--count", "--first-parent", "HEAD") != "1" {
			colleague.Git("reset", "--hard", "HEAD~")
		}
	})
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
	"git pull": func(h *history) {
		if h.isWhole && !h.hasForeignFiles() {
			h.Git("fetch", "origin")
			h.Git("switch", "--force-create", "main", "origin/main")
		}
	},
	"work on main, and git push": func(h *history) {
		if h.isWhole && !h.hasForeignFiles() {
			h.Git("fetch", "origin")
			h.Git("switch", "--force-create", "main", "origin/main")
			h.Commit(h.newFile("own-"))
			h.Git("push", "origin", "main")
		}
	},
	"change the token": func(h *history) { h.server.usePushToken(h.random.IntN(2) == 0) },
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
	"check out a pull request": func(h *history) {
		h.fork.Commit(h.newFile(foreign))
		h.fork.Git("push", "--force", h.upstream.Path, "main:refs/pull/1/head")
		h.Git("fetch", h.upstreamURL(), "refs/pull/1/head")
		h.Git("switch", "--detach", "FETCH_HEAD")
	},
	"stop in the middle of a rebase": func(h *history) {
		h.asColleague(func(colleague pushtest.Dir) { colleague.Commit(files{"project": h.newName("theirs")}) })
		h.Commit(files{"project": h.newName("ours")})
		h.Git("fetch", h.upstreamURL(), "main")
		runScript(h.Dir, "! git rebase --onto FETCH_HEAD HEAD~")
		before := h.repo()
		h.pushAndCheck(false)
		if h.isGuarded() && h.hasUpstreamAsOrigin() {
			require.Equal(h.t, before.AcknowledgedCommit, h.repo().AcknowledgedCommit, "HEAD was only passing by")
		}
		h.Git("rebase", "--abort")
	},
	"a colleague purges a commit": (*history).purge,
	"a job names its checkout, and the commit is purged": func(h *history) {
		h.asColleague(func(colleague pushtest.Dir) { colleague.Commit(h.newFile("own-")) })
		h.checkOutAsJob()
		if h.random.IntN(3) == 0 {
			h.pushAsLastRelease(byName, "--repo=o/r")
		} else {
			_, _ = h.pushByName(h.options) // It may ask what is to become of the refs.
		}
		if h.random.IntN(2) == 0 {
			h.setReaders("user:ann")
		}
		h.purge()
		h.pushAndCheck(false)
		h.cloneAfresh(h.upstreamURL())
	},
	"be trusted for a while": func(h *history) {
		if !h.isGuarded() {
			return
		}
		h.cloneAfresh(h.upstreamURL(), h.oneOf("--no-single-branch", "--single-branch"))
		h.setTrust(true)
		h.Commit(h.newFile("own-"))
		if h.random.IntN(2) == 0 {
			h.pushAsLastRelease(noVoucher)
		}
		result, err := h.push(h.t.Context())
		if err == nil && h.random.IntN(2) == 0 {
			runScript(h.Dir, "git switch --orphan clean; c "+h.newName("own-")+"; git branch -M main; git tag | xargs -r git tag -d")
			h.Prune()
			_, _ = h.push(h.t.Context())
			require.NotEqual(h.t, result.Commit, h.server.readable()[""], "readers keep what a trusted clone has purged")
		}
		h.setTrust(false)
		h.cloneAfresh(h.upstreamURL())
	},
	"origin deletes a ref": func(h *history) {
		if ref := h.oneOf(slices.Sorted(maps.Keys(refsOf(h.upstream)))...); ref != "refs/heads/main" {
			h.upstream.Git("update-ref", "-d", ref)
		}
	},
	"be a bare clone for a while": func(h *history) {
		h.cloneAfresh(h.upstreamURL(), "--bare")
		h.pushAndCheck(false)
		h.cloneAfresh(h.upstreamURL())
	},
	"origin has another URL for a while": func(h *history) {
		if h.hasUpstreamAsOrigin() {
			h.Git("remote", "set-url", "origin", h.fork.Path)
			wasGuarded := h.isGuarded()
			result, err := h.push(h.t.Context())
			require.True(h.t, !wasGuarded || err != nil || result.Stale != "", "it is called up to date")
			h.Git("remote", "set-url", "origin", h.upstreamURL())
		}
	},
	"a hook pushes": func(h *history) {
		if !h.hasForeignFiles() {
			h.Commit(h.newFile("own-"))
			_, _ = h.pushAs(byTrust, func(source *gitpush.Source) { source.IsHook = true }, h.options) // The oracle judges a refused push too.
		}
	},
	"the last release pushes": func(h *history) {
		h.pushAsLastRelease(noVoucher, strings.Fields(h.oneOf("", "--branch=* --tag=*"))...)
	},
	"a sync with new data makes a pass": func(h *history) {
		h.runOther(noVoucher, func() { h.hasSync = h.server.syncOnce(h.Path) || h.hasSync })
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
	h.checkReadable()
}

func (h *history) pushByName(options gitpush.Options) (gitpush.Result, error) {
	return h.pushAs(byName, func(source *gitpush.Source) { source.NameAs("o/r") }, options)
}

// pushAs makes a push that vouches for whatever it sends.
func (h *history) pushAs(by voucher, vouch func(*gitpush.Source), options gitpush.Options) (gitpush.Result, error) {
	source, err := gitpush.Open(h.Path)
	require.NoError(h.t, err)
	vouch(source)
	h.noteClone(by)
	defer h.checkReadable()
	return gitpush.Push(h.t.Context(), h.server.pusher(), source, options)
}

// runOther runs another program that pushes the workspace, and of which nothing is known but that it is safe.
func (h *history) runOther(by voucher, run func()) {
	h.noteClone(by)
	run()
	h.checkReadable()
}

func (h *history) pushAsLastRelease(by voucher, flags ...string) {
	h.runOther(by, func() { h.server.pushAsLastRelease(append(flags, h.Path)) })
}

func (h *history) setTrust(trusts bool) {
	origin := h.repo().Origin
	origin.Trusted, h.isTrusted = trusts, trusts
	require.NoError(h.t, h.server.admin.PatchRepo(h.t.Context(), "o/r", api.RepoPatch{Origin: &origin}))
}

// push checks the two rules that hold however a push ends.
func (h *history) push(ctx context.Context) (gitpush.Result, error) {
	before, refsBefore, isGuarded := h.repo(), h.indexedRefs(), h.isGuarded()
	foreignBefore, readableBefore := h.foreignFilesIndexed(), h.server.readable()
	source, err := gitpush.Open(h.Path)
	require.NoError(h.t, err)
	h.noteClone(noVoucher)
	result, err := gitpush.Push(ctx, h.server.pusher(), source, h.options)
	h.t.Log("  push:", err, result.Stale)
	h.checkReadable()

	after, refsAfter, listed := h.repo(), h.indexedRefs(), commits{}
	if !h.isAway {
		listed = refsOf(h.upstream)
	}
	if isGuarded {
		require.Subset(h.t, foreignBefore, h.foreignFilesIndexed(), "a reader has gained another project's file")
	}
	if isGuarded && h.hasUpstreamAsOrigin() && before.Origin.Remote == h.ProjectNote && !h.isAway && !h.isTrusted {
		h.checkKept(readableBefore, before.Branch)
	}
	for ref := range refsBefore {
		if refsAfter[ref] != "" || ref == api.BranchPrefix+after.Branch {
			continue
		}
		require.Empty(h.t, h.refs()[ref], "the source still has %s", ref)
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
		// A HEAD that is detached at origin's commit goes by that branch's name, as in CI.
		tips := []string{tip}
		if h.Git("branch", "--show-current") == "" {
			tips = append(tips, strings.Fields(h.Git("for-each-ref", "--format=%(objectname)", "refs/remotes/*/"+repo.Branch))...)
		}
		require.Contains(h.t, tips, repo.AcknowledgedCommit, "the default branch has the name of another commit")
		if indexed[api.BranchPrefix+repo.Branch] == "" {
			delete(atSource, api.BranchPrefix+repo.Branch)
		}
	}
	isExcused := func(ref, _ string) bool {
		return !h.options.Refs.Has(ref) || slices.ContainsFunc(result.LeftOut, func(left gitpush.LeftOutRef) bool { return left.Ref == ref })
	}
	maps.DeleteFunc(atSource, isExcused)
	maps.DeleteFunc(indexed, isExcused)
	require.Equal(h.t, atSource, indexed, "a difference isn't reported")
}

func (h *history) holdsEarlierCommit() bool {
	repo := h.repo()
	clone, _ := git.Find(h.Path)
	return clone.Holds(h.t.Context(), repo.AcknowledgedCommit) || clone.Holds(h.t.Context(), repo.Origin.Held)
}

// checkListed checks a push that went by an origin. If that is upstream, readers must have lost what it has lost, and have got what both it and the clone have.
func (h *history) checkListed(result gitpush.Result, isUpstream bool) {
	repo := h.repo()
	require.Equal(h.t, result.Commit, repo.AcknowledgedCommit)
	if !h.hasSync {
		require.Equal(h.t, result.Stale != "", repo.SyncError != "", "the server and the user are told different things")
	}
	if !isUpstream {
		return
	}
	if h.isAway {
		require.NotEmpty(h.t, result.Stale, "its origin is away")
		return
	}
	listed, readable := refsOf(h.upstream), h.server.readable()
	for ref, commit := range readable {
		isKept := h.oracle.stays[commit] || hasOnRef(h.upstream, cmp.Or(ref, result.OriginRef), commit)
		require.True(h.t, isKept, "readers keep %s of %q, which the project has lost", commit, ref)
	}
	require.Equal(h.t, result.IsWithheld, readable[""] == "" && !gitpush.IsBlank(&repo), "a withholding isn't reported")
	require.True(h.t, !result.IsWithheld || result.Stale != "", "it is withheld, and not stale")
	clone, _ := git.Find(h.Path)
	if h.head() == listed[result.OriginRef] && !clone.IsMidway(h.t.Context()) && readable[""] != h.head() {
		require.NotEqual(h.t, api.EvidenceOrigin, repo.Evidence, "readers lack a commit that both the clone and the project have")
		require.Contains(h.t, result.Stale, "may be older")
	}
	isOnBranch := api.BranchPrefix+h.Git("branch", "--show-current") == result.OriginRef && h.head() != ""
	if isOnBranch && !clone.IsMidway(h.t.Context()) && readable[""] != h.head() && !hasOnRef(h.upstream, result.OriginRef, h.head()) {
		require.NotEmpty(h.t, result.Stale, "it is behind HEAD, and doesn't say so")
	}
	if readable[""] == "" || h.isRefusing {
		return
	}
	for ref, commit := range h.refs() {
		isLeftOut := slices.ContainsFunc(result.LeftOut, func(left gitpush.LeftOutRef) bool { return left.Ref == ref })
		isDefault := ref == api.BranchPrefix+repo.Branch || ref == result.OriginRef
		switch {
		case !h.options.Refs.Has(ref), isDefault, readable[ref] == commit:
		case listed[ref] == commit && (readable[ref] == "" || !h.oracle.vouched[readable[ref]]) && h.isOrigins(ref):
			require.Fail(h.t, "readers lack a ref that both the clone and the project have", ref)
		default:
			require.True(h.t, isLeftOut, "%s isn't reported", ref)
		}
	}
}

// isOrigins reports a ref that isn't indexed, or whose indexed commit its origin has vouched for.
func (h *history) isOrigins(name string) bool {
	refs, err := gitpush.ListRefs(h.t.Context(), h.server.admin, "o/r")
	require.NoError(h.t, err)
	return !slices.ContainsFunc(refs, func(ref api.Ref) bool { return ref.Ref == name && ref.Evidence != api.EvidenceOrigin })
}
