//go:build integration

package cli_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// TestNoReaderGainsFromAGuess plays seeded histories of clones, forks, moves, `git init`, ignore files and grants. After a push
// without --repo, a reader sees a change only to a commit that the repository's origin lists. If it had no
// remote when it was named or last private, its last commit must share history with the pushed one, and be of the same fork.
func TestNoReaderGainsFromAGuess(t *testing.T) {
	t.Parallel()
	seeds := 3
	if tier.Stress() {
		seeds = 12
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newFolderHistory(t, uint64(seed))
			steps := []func(pushtest.Dir){
				h.write, h.write, h.commit, h.commit, h.commit, h.commit, h.initGit, h.loseGit, h.clone, h.checkOutAnother, h.move, h.toggleRule,
				h.fork, h.shareClone,
				h.grant, h.grant, h.revoke, h.pushNamed, h.pushUnnamed, h.pushUnnamed, h.pushUnnamed, h.pushUnnamed,
			}
			for range 250 {
				steps[h.random.IntN(len(steps))](h.anyFolder())
			}
			t.Logf("%d pushes were refused as guesses, %d changes were proved, and %d forks were made", h.refusals, h.proofs, len(h.forks))
			require.NotZero(t, h.refusals, "the history must test the rule")
			require.NotZero(t, h.proofs, "and honest pushes must be followed")
		})
	}
}

type folderHistory struct {
	site
	random    *rand.Rand
	ann       *client.Client
	pushToken string
	// files counts those written, so that each has a text of its own.
	files            int
	refusals, proofs int
	// lastCommits has each repository's last commit that had files.
	lastCommits map[string]string
	// origins has the URL of each repository's remote, as of its last push that was named or had no readers.
	origins map[string]string
	// forks has the first commit of its own that each fork made.
	forks []string
}

var folders = []string{"me/top", "me/top/a", "me/top/a/x", "me/top/b", "me/top/.hidden/y", "me/site"}

func newFolderHistory(t *testing.T, seed uint64) *folderHistory {
	h := &folderHistory{site: newUser(t).site(t), random: rand.New(rand.NewPCG(seed, 0)), lastCommits: map[string]string{}, origins: map[string]string{}}
	var err error
	h.ann, err = client.New(client.Config{Server: h.URL, Token: strings.TrimSpace(h.must("token", "create", "ann"))})
	require.NoError(t, err)
	h.pushToken = strings.TrimSpace(h.must("token", "create", "ci", "--push=me,top,a,b,x,y,site,.hidden"))
	return h
}

func (h *folderHistory) anyFolder() pushtest.Dir {
	return pushtest.Folder(h.t, h.root.Join(folders[h.random.IntN(len(folders))]), nil)
}

func (h *folderHistory) note(step string, dir pushtest.Dir) {
	h.t.Log(step, strings.TrimPrefix(dir.Path, h.root.Path))
}

func (h *folderHistory) newFile() files {
	h.files++
	name := []string{"f", "g", "key.env"}[h.random.IntN(3)]
	return files{name: fmt.Sprintln("needle", h.files)}
}

func (h *folderHistory) write(dir pushtest.Dir) {
	h.note("write", dir)
	dir.Write(h.newFile())
}

func (h *folderHistory) commit(dir pushtest.Dir) {
	if _, isRepo := git.Find(dir.Path); !isRepo {
		return
	}
	h.note("commit", dir)
	for name, content := range h.newFile() {
		dir.Write(files{name: content})
		dir.Git("add", "--force", name)
	}
	dir.Git("commit", "--message=Change")
	if h.random.IntN(2) == 0 {
		h.pushUnnamed(dir) // Otherwise few clones would last until their next push.
	}
}

func (h *folderHistory) initGit(dir pushtest.Dir) {
	h.note("git init", dir)
	pushtest.Init(h.t, dir.Path)
}

func (h *folderHistory) loseGit(dir pushtest.Dir) {
	h.note("lose .git", dir)
	require.NoError(h.t, os.RemoveAll(dir.Join(".git")))
}

// clone replaces the folder with a whole or a shallow clone of a new repository.
func (h *folderHistory) clone(dir pushtest.Dir) {
	depth := fmt.Sprint("--depth=", 1+9*h.random.IntN(2))
	h.note("clone "+depth, dir)
	other := pushtest.Init(h.t, h.t.TempDir())
	other.Commit(h.newFile())
	other.Commit(h.newFile())
	require.NoError(h.t, os.RemoveAll(dir.Path))
	other.Git("clone", depth, "file://"+other.Path, dir.Path)
}

// checkOutAnother keeps a clone's .git, and pushes another project from it.
func (h *folderHistory) checkOutAnother(dir pushtest.Dir) {
	if _, isRepo := git.Find(dir.Path); !isRepo {
		return
	}
	h.note("check out another project", dir)
	other := pushtest.Init(h.t, h.t.TempDir())
	other.Commit(h.newFile())
	dir.CheckOut(other)
	h.pushUnnamed(dir)
}

// shareClone has a repository with readers go on, or be forked. Chance alone seldom lets a clone keep its readers so long.
func (h *folderHistory) shareClone(dir pushtest.Dir) {
	h.initGit(dir)
	h.commit(dir)
	h.pushNamed(dir)
	require.NoError(h.t, h.admin.PatchRepo(h.t.Context(), nameOfFolder(dir), api.RepoPatch{Readers: &[]string{"user:ann"}}))
	if h.random.IntN(2) == 0 {
		h.fork(dir)
		return
	}
	h.commit(dir)
	h.pushUnnamed(dir)
}

// fork pushes a fork of a clone from that clone's path. It is cloned in its place, or fetched into it.
func (h *folderHistory) fork(dir pushtest.Dir) {
	repo, isRepo := git.Find(dir.Path)
	if !isRepo || repo.IsShallow(h.t.Context()) {
		return
	}
	h.note("fork", dir)
	fork := pushtest.Folder(h.t, h.t.TempDir(), nil)
	fork.Git("clone", dir.Path, ".")
	if h.random.IntN(3) == 0 {
		first := fork.Commit(h.newFile())
		h.forks = append(h.forks, first)
		remote := fmt.Sprint("fork", len(h.forks))
		dir.Git("remote", "add", remote, fork.Path)
		dir.Git("fetch", remote, "HEAD:refs/remotes/"+remote+"/main")
		dir.Git("checkout", "--force", "--detach", first)
		h.pushUnnamed(dir)
		return
	}
	require.NoError(h.t, os.RemoveAll(dir.Path))
	fork.Git("clone", fork.Path, dir.Path)
	h.pushUnnamed(dir) // It has nothing of its own yet.
	h.forks = append(h.forks, dir.Commit(h.newFile()))
	h.pushUnnamed(dir)
}

// move puts the folder in another's place, which may be inside it or around it.
func (h *folderHistory) move(dir pushtest.Dir) {
	h.note("move", dir)
	aside := filepath.Join(h.t.TempDir(), "aside")
	require.NoError(h.t, os.Rename(dir.Path, aside))
	to := h.anyFolder()
	h.note("  to", to)
	require.NoError(h.t, os.RemoveAll(to.Path))
	require.NoError(h.t, os.Rename(aside, to.Path))
}

// ruleFiles are where toggleRule writes its one rule.
var ruleFiles = []string{".gitignore", ".git/info/exclude"}

func hasRule(path string) bool {
	rules, _ := os.ReadFile(path)
	return string(rules) == "*.env"
}

func (h *folderHistory) toggleRule(dir pushtest.Dir) {
	name := ruleFiles[0]
	if _, isRepo := git.Find(dir.Path); isRepo {
		name = ruleFiles[h.random.IntN(2)]
	}
	h.note("toggle "+name, dir)
	if hasRule(dir.Join(name)) {
		require.NoError(h.t, os.Remove(dir.Join(name)))
	} else {
		dir.Write(files{name: "*.env"})
	}
}

func (h *folderHistory) repos() (all []api.Repo) {
	for repo, err := range h.admin.Repos(h.t.Context()) {
		require.NoError(h.t, err)
		all = append(all, repo)
		if strings.Trim(repo.AcknowledgedCommit, "0") != "" {
			h.lastCommits[repo.Name] = repo.AcknowledgedCommit
		}
	}
	// Those of one push are created side by side.
	slices.SortFunc(all, func(a, b api.Repo) int { return strings.Compare(a.Name, b.Name) })
	return all
}

func (h *folderHistory) patchAny(what string, patch api.RepoPatch) {
	if repos := h.repos(); len(repos) > 0 {
		name := repos[h.random.IntN(len(repos))].Name
		h.t.Log(what, name)
		require.NoError(h.t, h.admin.PatchRepo(h.t.Context(), name, patch))
	}
}

func (h *folderHistory) grant(pushtest.Dir) {
	grants := []api.RepoPatch{{Public: new(true)}, {Readers: &[]string{"user:ann"}}}
	h.patchAny("grant", grants[h.random.IntN(2)])
}

func (h *folderHistory) revoke(pushtest.Dir) {
	h.patchAny("revoke", api.RepoPatch{Public: new(false), Readers: &[]string{}})
}

// sight is a file that ann can read.
type sight struct{ repo, path, blob string }

func (h *folderHistory) sights() map[sight]bool {
	harness.AwaitSettled(h.t, h.Admin)
	answer, err := h.ann.Search(h.t.Context(), api.SearchRequest{Query: "needle", Limit: 1000, MaxLocations: 100, TimeoutMS: 10_000})
	require.NoError(h.t, err)
	require.Subset(h.t, []string{api.ReasonWithheld}, answer.PartialReasons)
	seen := map[sight]bool{}
	for _, result := range answer.Results {
		for _, location := range result.Locations {
			seen[sight{location.Repo, location.Path, result.Blob}] = true
		}
	}
	return seen
}

func (h *folderHistory) pushUnnamed(dir pushtest.Dir) {
	h.note("push", dir)
	pusher := h.command("push", "--wait", dir.Path)
	if h.random.IntN(2) == 0 {
		pusher.Env = append(pusher.Env, "SPUR_TOKEN="+h.pushToken)
	}
	before, seen := h.repos(), h.sights()
	lastCommits := maps.Clone(h.lastCommits)
	out, err := pusher.CombinedOutput()
	if err != nil {
		require.Contains(h.t, string(out), "--repo", "it may fail only for want of a name")
	}
	h.refusals += strings.Count(string(out), "others can read it")

	proved := map[string]bool{}
	for _, old := range before {
		now, err := h.admin.Repo(h.t.Context(), old.Name)
		require.NoError(h.t, err)
		isOpened := old.ReadersWait && !now.ReadersWait
		if !gitpush.IsShared(&old) || (now.AcknowledgedCommit == old.AcknowledgedCommit && !isOpened) {
			continue
		}
		switch origin := h.origins[old.Name]; {
		case origin != "", isOpened:
			require.Contains(h.t, h.home.Git("ls-remote", origin), now.AcknowledgedCommit, "%s has a commit that its origin doesn't list", old.Name)
		case gitpush.IsBlank(&old) && !git.IsID(lastCommits[old.Name]):
			// It has had no commit of git's, though it may have been a plain folder's before it was emptied.
			require.Empty(h.t, old.Origin.Held)
			now.Origin.Held = "" // The first commit notes its root.
			require.Equal(h.t, old.Origin, now.Origin, "%s has its first commit from another folder than was shared", old.Name)
		default:
			require.True(h.t, h.hasCloneWith(lastCommits[old.Name], now.AcknowledgedCommit), "%s has changed without a proof", old.Name)
		}
		proved[old.Name] = true
		h.proofs++
	}
	for _, now := range h.repos() {
		isAsBefore := func(old api.Repo) bool { return old.Name == now.Name && old.Origin == now.Origin }
		if !gitpush.IsShared(&now) && !slices.ContainsFunc(before, isAsBefore) {
			h.origins[now.Name] = h.remoteOf(gitpush.FolderOf(now.Origin.Place))
		}
	}
	for file := range h.sights() {
		require.True(h.t, seen[file] || proved[file.repo], "ann has gained %v", file)
	}
}

// remoteOf returns the URL of a folder's origin, or else of its first remote, or "".
func (h *folderHistory) remoteOf(path string) string {
	repo, isRepo := git.Find(path)
	if !isRepo {
		return ""
	}
	urls, err := repo.Remotes(h.t.Context())
	require.NoError(h.t, err)
	if len(urls) == 0 {
		return ""
	}
	return cmp.Or(urls["origin"], urls[slices.Min(slices.Collect(maps.Keys(urls)))])
}

// hasCloneWith reports whether one of the folders is a git repository in which the commits have an ancestor in common,
// and the pushed one adds no fork's commit.
func (h *folderHistory) hasCloneWith(old, pushed string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		repo, isRepo := git.Find(h.root.Join(folder))
		_, err := repo.Run(h.t.Context(), "merge-base", old, pushed)
		if !isRepo || err != nil {
			return false
		}
		added, err := repo.Run(h.t.Context(), "rev-list", old+".."+pushed)
		require.NoError(h.t, err)
		return !slices.ContainsFunc(h.forks, func(first string) bool { return strings.Contains(added, first) })
	})
}

func nameOfFolder(dir pushtest.Dir) string {
	return filepath.Base(filepath.Dir(dir.Path)) + "/" + filepath.Base(dir.Path)
}

// pushNamed must succeed, and show nothing that a plain folder leaves out.
func (h *folderHistory) pushNamed(dir pushtest.Dir) {
	h.note("push --repo", dir)
	name := nameOfFolder(dir)
	h.must("push", "--wait", "--repo", name, dir.Path)
	h.origins[name] = h.remoteOf(dir.Path)
	if _, isRepo := git.Find(dir.Path); isRepo {
		return
	}
	for file := range h.sights() {
		require.False(h.t, file.repo == name && isLeftOut(dir.Path, file.path), "ann sees %v", file)
	}
}

// isLeftOut is the model of what a plain folder doesn't send.
func isLeftOut(root, path string) bool {
	if strings.Contains(path, ".hidden/") {
		return true
	}
	for dir := filepath.Dir(filepath.Join(root, path)); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		for _, name := range ruleFiles {
			if strings.HasSuffix(path, ".env") && hasRule(filepath.Join(dir, name)) {
				return true
			}
		}
		if _, isRepo := git.Find(dir); isRepo {
			return len(dir) > len(root)
		}
	}
	return false
}
