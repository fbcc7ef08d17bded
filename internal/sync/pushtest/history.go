package pushtest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// At returns the folder with a time for the commits that it makes.
func (d Dir) At(when time.Time) Dir {
	d.env = []string{fmt.Sprintf("GIT_COMMITTER_DATE=@%d +0530", when.Unix())}
	return d
}

// Dates returns what git's log says of each file of a commit: when the last commit of its mainline that touched it was made.
func (d Dir) Dates(commit string) map[string]time.Time {
	dates := map[string]time.Time{}
	for _, path := range d.paths(commit) {
		seconds, err := strconv.ParseInt(d.Git("--literal-pathspecs", "log", "-1", "--first-parent", "--format=%ct", commit, "--", path), 10, 64)
		require.NoError(d.t, err)
		dates[path] = time.Unix(seconds, 0).UTC()
	}
	return dates
}

func (d Dir) paths(commit string) []string {
	return strings.FieldsFunc(d.Git("ls-tree", "-r", "-z", "--name-only", commit), func(c rune) bool { return c == 0 })
}

// RandomHistory changes a repository's branch main in all the ways that bear on its files' dates. Each file holds the word needle.
type RandomHistory struct {
	Dir
	random *rand.Rand
}

// NewRandomHistory makes a first commit in an empty repository.
func NewRandomHistory(repo Dir, seed uint64) RandomHistory {
	h := RandomHistory{repo, rand.New(rand.NewPCG(seed, 0))}
	h.skewed().Commit(Files{"kept": "needle kept\n", "a": "needle 0\n", "src/b": "needle 1\n"})
	return h
}

// skewed gives a commit any time within a month, so half of all commits are dated before their parents.
func (h RandomHistory) skewed() Dir {
	return h.At(time.Date(2025, time.March, 1, 0, 0, h.random.IntN(30*24*3600), 0, time.UTC))
}

func (h RandomHistory) anyPath() string {
	paths := []string{"a", "c", "src/b", "src/d", "src/deep/e", "my docs/f", ":g*", "café"}
	return paths[h.random.IntN(len(paths))]
}

// edit makes a commit. There are few contents, so a file often returns to an earlier one.
func (h RandomHistory) edit() {
	from, to := h.Join(h.anyPath()), h.anyPath()
	content, err := os.ReadFile(from)
	switch choice := h.random.IntN(6); {
	case err == nil && choice == 0:
		require.NoError(h.t, os.Remove(from))
	case err == nil && choice == 1:
		require.NoError(h.t, os.Remove(from))
		h.Write(Files{to: string(content)})
	default:
		h.Write(Files{to: fmt.Sprintln("needle", h.random.IntN(3))})
	}
	h.skewed().Commit(nil)
}

func (h RandomHistory) edits(most int) {
	for range 1 + h.random.IntN(most) {
		h.edit()
	}
}

// earlier returns one of the mainline's last commits.
func (h RandomHistory) earlier() string {
	commits := strings.Fields(h.Git("rev-list", "--first-parent", "--max-count=14", "main"))
	return commits[h.random.IntN(len(commits))]
}

// merge leaves the branch that is checked out with a merge commit. Files that conflict keep git's markers.
func (h RandomHistory) merge(branch string) {
	_ = h.command("merge", "--no-ff", "--no-commit", branch).Run() // A conflict is a failure.
	h.skewed().Commit(nil)
}

// Step makes one change, as a push to the host would bring it.
func (h RandomHistory) Step() {
	switch h.random.IntN(8) {
	case 0: // More commits than a mirror's clone keeps.
		for range 11 {
			h.edit()
		}
	case 1: // A change and its revert leave the tree as it was.
		h.edit()
		h.Git("read-tree", "-u", "--reset", "HEAD~")
		h.skewed().Commit(nil)
	case 2: // A force-push back.
		h.Git("reset", "--hard", h.earlier())
	case 3: // A force-push aside.
		h.Git("switch", "--detach", h.earlier())
		h.edits(3)
		h.Git("switch", "-C", "main")
	case 4: // A merge of a side branch.
		h.Git("switch", "-C", "side", h.earlier())
		h.edits(3)
		h.Git("switch", "main")
		h.merge("side")
	case 5: // A fast-forward to a merge whose second parent is the old head, which so leaves the mainline.
		h.Git("switch", "-C", "side", h.earlier())
		h.edits(2)
		h.merge("main")
		h.Git("switch", "-C", "main")
	default:
		h.edits(3)
	}
}
