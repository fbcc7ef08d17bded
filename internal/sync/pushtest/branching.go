package pushtest

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// BranchingHistory is a RandomHistory with all the shapes that bear on a history's patches. Its files have many lines, and most edits add one that no other does.
type BranchingHistory struct {
	RandomHistory
	serial int
}

// addLine leaves the change uncommitted.
func (h *BranchingHistory) addLine(path string) {
	content, _ := os.ReadFile(h.Join(path)) // It may be new.
	lines := slices.Collect(strings.Lines(string(content)))
	if len(lines) > 0 && h.random.IntN(3) == 0 {
		at := h.random.IntN(len(lines))
		lines = slices.Delete(lines, at, at+1)
	}
	h.serial++
	lines = slices.Insert(lines, h.random.IntN(len(lines)+1), fmt.Sprintf("needle k%d\n", h.serial))
	h.Write(Files{path: strings.Join(lines, "")})
}

func (h *BranchingHistory) commits(most int) {
	for range 1 + h.random.IntN(most) {
		if h.random.IntN(6) == 0 {
			h.edit()
			continue
		}
		h.addLine(h.anyPath())
		h.skewed().Commit(nil)
	}
}

// mergeAndEdit may give the merge a line of its own.
func (h *BranchingHistory) mergeAndEdit(branch string) {
	_ = h.command("merge", "--no-ff", "--no-commit", "--allow-unrelated-histories", branch).Run() // A conflict is a failure.
	if h.random.IntN(3) == 0 {
		h.addLine(h.anyPath())
	}
	h.skewed().Commit(nil)
}

// Step makes one change of the branch main.
func (h *BranchingHistory) Step() {
	switch h.random.IntN(8) {
	case 0: // A branch that merges main on its way, and is merged or pulled.
		h.Git("switch", "-C", "side", h.earlier())
		h.commits(2)
		h.mergeAndEdit("main")
		h.commits(1)
		if h.random.IntN(2) == 0 {
			h.Git("switch", "-C", "main")
			return
		}
		h.Git("switch", "main")
		h.mergeAndEdit("side")
	case 1:
		h.Git("switch", "-C", "side", h.earlier())
		h.commits(3)
		h.Git("switch", "main")
		h.mergeAndEdit("side")
	case 2: // The next version of a library, which has a root of its own.
		if h.command("switch", "library").Run() != nil {
			h.Git("switch", "--orphan", "library")
		}
		h.addLine("library/code")
		h.skewed().Commit(nil)
		h.Git("switch", "main")
		h.mergeAndEdit("library")
	case 3: // A rebase of the last commits, with their merges, on a new one.
		base := h.earlier()
		h.Git("switch", "--detach", base)
		h.commits(1)
		if h.skewed().command("rebase", "--rebase-merges", "--onto", "HEAD", base, "main").Run() != nil {
			_ = h.command("rebase", "--abort").Run() // It may not have begun.
			h.Git("switch", "main")
		}
	case 4:
		h.skewed().Git("commit", "--amend", "--allow-empty", "--message=Amended")
	case 5:
		h.Git("reset", "--hard", h.earlier())
	default:
		h.commits(4)
	}
}
