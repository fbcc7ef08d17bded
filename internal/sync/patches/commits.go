package patches

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/sync/git"
)

// mostChecks is how many commits are asked about singly, a process each. Past that, listing the whole history is quicker.
const mostChecks = 16

// Commit is one of a history. Its Parent is the first, or "" for a root.
type Commit struct {
	git.Commit
	// IsSide says that it isn't on the mainline. The next commit that is has merged it.
	IsSide bool
	// MayBeOld says that it is a side commit which an earlier merge may have brought, for all that a shallow clone shows.
	MayBeOld bool
	isMerge  bool
}

// isSideMerge reports a commit whose patches have only the lines that none of its parents has.
func (c Commit) isSideMerge() bool { return c.IsSide && c.isMerge }

// node is a commit with all its parents.
type node struct {
	parents []string
	seconds int64
}

// Since returns what a history that ends at the commit have needs to reach head. It keeps the mainline up to base,
// which may be "", and gains the commits, oldest first.
func (m *Maker) Since(ctx context.Context, have, head string) (base string, commits []Commit, err error) {
	if have == head {
		return head, nil, nil
	}
	// Only the source knows where a shallow clone ends. If it is misled, the mainline below doesn't reach its answer.
	base, err = m.source.Fork(ctx, head, have)
	if err != nil {
		return "", nil, m.explain(ctx, err)
	}
	graph, err := m.graph(ctx, base, head)
	if err != nil {
		return "", nil, err
	}
	isDoubted, err := m.isDoubted(ctx, graph, base)
	if err != nil {
		return "", nil, m.explain(ctx, err)
	}
	var mainline []string
	id := head
	for graph[id] != nil {
		mainline = append(mainline, id)
		id = graph[id].firstParent()
	}
	if id != base {
		return m.Since(ctx, "", head)
	}
	for _, id := range slices.Backward(mainline) {
		commits = appendUnseen(commits, graph, id)
		commits[len(commits)-1].IsSide = false
	}
	for i := range commits {
		commits[i].MayBeOld = isDoubted && commits[i].IsSide
	}
	return base, commits, nil
}

func (n *node) firstParent() string {
	if len(n.parents) == 0 {
		return ""
	}
	return n.parents[0]
}

// appendUnseen takes a commit and its ancestors out of the graph, and appends them as side commits, parents first.
func appendUnseen(commits []Commit, graph map[string]*node, tip string) []Commit {
	for path := []string{tip}; len(path) > 0; {
		id := path[len(path)-1]
		n := graph[id]
		if i := slices.IndexFunc(n.parents, func(parent string) bool { return graph[parent] != nil }); i >= 0 {
			path = append(path, n.parents[i])
			continue
		}
		path = path[:len(path)-1]
		delete(graph, id)
		commit := git.Commit{ID: id, Parent: n.firstParent(), Time: time.Unix(n.seconds, 0).UTC()}
		commits = append(commits, Commit{Commit: commit, IsSide: true, isMerge: len(n.parents) > 1})
	}
	return commits
}

// graph returns the ancestors of head, with head, that base lacks.
func (m *Maker) graph(ctx context.Context, base, head string) (map[string]*node, error) {
	graph, args := map[string]*node{}, []string{"--parents", "--timestamp", head}
	if base != "" {
		args = append(args, "^"+base)
	}
	err := revList(ctx, m.scratch, args, func(words []string) {
		seconds, err := strconv.ParseUint(words[0], 10, 32)
		if err != nil {
			seconds = 0 // Git has read no sensible time either.
		}
		graph[words[1]] = &node{words[2:], int64(seconds)}
	})
	if err == nil && base != "" {
		err = m.dropOld(ctx, graph, base)
	}
	if err != nil {
		return nil, m.explain(ctx, err)
	}
	return graph, nil
}

// dropOld takes the ancestors of base out of a graph. Git ends its search for those by their dates, which can be wrong.
// If it has listed any, then one of them has no parent in the graph.
func (m *Maker) dropOld(ctx context.Context, graph map[string]*node, base string) error {
	oldest := oldestOf(graph, base)
	if len(oldest) <= mostChecks && !slices.ContainsFunc(oldest, func(id string) bool { return m.source.IsAncestor(ctx, id, base) }) {
		return nil
	}
	return revList(ctx, m.source, []string{"--timestamp", base}, func(words []string) { delete(graph, words[1]) })
}

// isDoubted reports a graph that may have ancestors of base which lie behind the ends of a shallow clone. No commit lies behind an end that it descends from.
func (m *Maker) isDoubted(ctx context.Context, graph map[string]*node, base string) (bool, error) {
	oldest := oldestOf(graph, base)
	if base == "" || len(oldest) == 0 || !m.source.IsShallow(ctx) {
		return false, nil
	}
	for _, id := range oldest {
		if ends, err := m.source.Run(ctx, "rev-list", "--max-parents=0", base, "^"+id, "--"); err != nil || ends != "" {
			return true, err
		}
	}
	return false, nil
}

// CheckWhole fails unless the repository has every commit and file up to a commit.
func (m *Maker) CheckWhole(ctx context.Context, commit string) error {
	if _, err := m.scratch.Run(ctx, "rev-list", "--objects", "--quiet", commit, "--"); err != nil {
		return m.explain(ctx, err)
	}
	return nil
}

// oldestOf returns the commits that have neither base nor one of the graph's for a parent.
func oldestOf(graph map[string]*node, base string) (oldest []string) {
	for id, n := range graph {
		if !slices.ContainsFunc(n.parents, func(parent string) bool { return parent == base || graph[parent] != nil }) {
			oldest = append(oldest, id)
		}
	}
	return oldest
}

// Chain returns that of a commit's mainline. It needs all of those commits, and none of their files.
func (m *Maker) Chain(ctx context.Context, commit string) (chain patch.Chain, _ error) {
	args := []string{"--first-parent", "--reverse", "--timestamp", commit}
	err := revList(ctx, m.scratch, args, func(words []string) { chain = chain.Then(words[1]) })
	if err != nil {
		return chain, m.explain(ctx, err)
	}
	return chain, nil
}

// revList visits the words of each line, of which there are two or more.
func revList(ctx context.Context, repo git.Repo, args []string, visit func(words []string)) error {
	repo.Env = append([]string{"GIT_FLUSH=0"}, repo.Env...)
	cmd := repo.Command(ctx, slices.Concat([]string{"rev-list"}, args, []string{"--"})...)
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	var odd error
	for lines := bufio.NewReader(out); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			break // If git has died, its exit status says so.
		}
		if words := strings.Fields(line); len(words) >= 2 && git.IsID(words[1]) {
			visit(words)
		} else {
			odd = fmt.Errorf("git rev-list wrote %.100q", line)
		}
	}
	if err := cmd.Wait(); err != nil {
		return err
	}
	return odd
}
