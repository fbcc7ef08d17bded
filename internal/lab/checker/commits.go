package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// commit is a push that a client tried. Every push names its base, so a repository's commits form a
// tree, and those that landed must be one path in it.
type commit struct {
	id       string
	repo     *repository
	base     *commit
	children []*commit
	depth    int
	branch   string               // the name that its push gave the default branch
	tree     map[string]string    // blob ids by path
	dates    map[string]time.Time // by path, where they are known

	// Each of these is never if it didn't happen.
	sent  time.Duration // when the first attempt began that wasn't refused
	known time.Duration // when an answer first showed that it, or a later push, had landed
	shown time.Duration // when an answer first showed it, or a later push, as searchable

	// fenced is when the last of its attempts ended, or never if one is stray.
	fenced time.Duration
	// lastCurrent is the start of the last request that was given it as the indexed commit.
	lastCurrent time.Duration
}

func (c *commit) landed() bool { return c.known != never }

func (c *commit) markKnown(at time.Duration) {
	for ; c != nil && at < c.known; c = c.base {
		c.known = at
	}
}

func (c *commit) markShown(at time.Duration) {
	c.markKnown(at)
	for ; c != nil && at < c.shown; c = c.base {
		c.shown = at
	}
}

// next returns the child that landed, or nil.
func (c *commit) next() *commit {
	if i := slices.IndexFunc(c.children, (*commit).landed); i >= 0 {
		return c.children[i]
	}
	return nil
}

// lastKnown returns the newest commit that was known to have landed before a time.
func (r *repository) lastKnown(before time.Duration) *commit {
	return r.last(func(c *commit) bool { return c.known < before })
}

// lastShown returns the newest commit that had been shown as searchable before a time.
func (r *repository) lastShown(before time.Duration) *commit {
	return r.last(func(c *commit) bool { return c.shown < before })
}

func (r *repository) last(holds func(*commit) bool) *commit {
	c := r.root
	for next := c.next(); next != nil && holds(next); next = c.next() {
		c = next
	}
	return c
}

// successors returns the children that may have landed by a time.
func (c *commit) successors(by time.Duration) (children []*commit) {
	next := c.next()
	for _, child := range c.children {
		if child.sent <= by && (next == nil || child == next) {
			children = append(children, child)
		}
	}
	return children
}

// onwards returns the commit, and all later ones that may have landed by a time, oldest first.
func (c *commit) onwards(by time.Duration) []*commit {
	all := []*commit{c}
	for i := 0; i < len(all); i++ {
		all = append(all, all[i].successors(by)...)
	}
	return all
}

// newCommit applies a push to its base, and keeps the contents that it carries in texts.
func newCommit(w *write, base *commit, texts map[string]*oracle.Text) *commit {
	c := &commit{id: w.Push.Commit, repo: base.repo, base: base, depth: base.depth + 1, tree: map[string]string{},
		branch: w.Push.Branch, sent: never, known: never, shown: never}
	if !slices.Contains(c.repo.branches, c.branch) {
		c.repo.branches = append(c.repo.branches, c.branch)
	}
	base.children = append(base.children, c)
	if !w.Push.Full {
		maps.Copy(c.tree, base.tree)
	}
	for _, file := range w.Files {
		if file.OnlyDate {
			continue
		}
		delete(c.tree, file.Path)
		if !file.Delete {
			c.tree[file.Path] = blobOf(file, texts)
		}
	}
	c.dates = datesAfter(w, base, c.tree)
	return c
}

func blobOf(file contract.File, texts map[string]*oracle.Text) string {
	if file.Blob != "" {
		return file.Blob
	}
	id := contract.BlobID(file.Content)
	if texts[id] == nil {
		texts[id] = oracle.Decode(file.Content)
	}
	return id
}
