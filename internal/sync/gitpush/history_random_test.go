package gitpush_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/patches"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
	"github.com/spur-search/spur/test/tier"
)

var (
	firstPatchSeed = flag.Uint64("patch-seed", 0, "the first seed of TestPatchesAndEventsAreGits")
	patchSeeds     = flag.Uint64("patch-seeds", 8, "how many seeds it takes")
)

// A history must have git's lines and dates after each change, however it is pushed. A watch, whenever it is made and read, must get each later change once.
func TestPatchesAndEventsAreGits(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	cluster := harness.Up(t, "--shards=2", "--nodes=1", "--replicas=1")
	for seed := *firstPatchSeed; seed < *firstPatchSeed+*patchSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newPatchTrial(t, cluster, seed).run()
		})
	}
}

func TestAMergeWithAConflictArrivesOnceThoughAPullMovesIt(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a watch repeats the event of a merge that a pull moves off the mainline", "+<<<<<<< HEAD")
	newPatchTrial(t, harness.Up(t, "--shards=2", "--nodes=1", "--replicas=1"), 3080).run()
}

func (p *patchTrial) run() {
	for step := 1; step <= 8; step++ {
		if step == 1 || p.random.IntN(3) == 0 {
			p.addWatch(step)
		}
		p.Step()
		p.push()
		p.check(step)
	}
}

type patchTrial struct {
	*testing.T
	*pushtest.BranchingHistory
	random              *rand.Rand
	admin, pusher, user *client.Client
	name, head          string
	// patches are those of the last push, by commit and path.
	patches map[[2]string]modelPatch
	watches []*modelWatch
	// unsure has the changes of which the contract doesn't say which copy has which arrival. Only a watch that is read at once is sure of those.
	unsure map[string]bool
}

// modelPatch has a path and signed lines for its change, and the step at which that arrived.
type modelPatch struct {
	change   string
	isRepeat bool
	arrived  int
}

type modelWatch struct {
	id, cursor string
	// from is the first step that it has yet to hear of.
	from int
}

func newPatchTrial(t *testing.T, cluster *harness.Cluster, seed uint64) *patchTrial {
	owner := fmt.Sprint("o", seed)
	p := &patchTrial{T: t, random: rand.New(rand.NewPCG(seed, 1)), name: owner + "/r", unsure: map[string]bool{}}
	p.BranchingHistory = &pushtest.BranchingHistory{RandomHistory: pushtest.NewRandomHistory(pushtest.Init(t, t.TempDir()), seed)}
	with := func(token string) *client.Client {
		c, err := client.New(client.Config{Server: cluster.URL, Token: token})
		require.NoError(t, err)
		return c
	}
	p.admin = with(cluster.AdminToken)
	as := func(req api.TokenRequest) *client.Client {
		token, err := p.admin.CreateToken(t.Context(), req)
		require.NoError(t, err)
		return with(token.Token)
	}
	p.pusher, p.user = as(api.TokenRequest{User: "ci-" + owner, Push: []string{owner}}), as(api.TokenRequest{User: owner})
	require.NoError(t, p.admin.PutRepo(t.Context(), p.name, api.RepoSettings{History: api.HistoryReaders, Readers: []string{"user:" + owner}}))
	return p
}

func (p *patchTrial) addWatch(step int) {
	watch, err := p.user.Watches().Add(p.Context(), "/^/ repo:"+p.name)
	require.NoError(p, err)
	p.watches = append(p.watches, &modelWatch{id: watch.ID, from: step})
}

func (p *patchTrial) pushBranch(commit string, isFastForward bool) {
	header := api.PushHeader{Repo: p.name, Commit: commit, Full: true, FastForward: isFastForward}
	_, err := p.admin.Push(p.Context(), client.Push{Header: header, Wait: true, Lines: func(func(api.PushLine, error) bool) {}})
	require.NoError(p, err)
	p.head = commit
}

// push may first rename the repository or empty it. Its pushers may be shallow, may overlap, and may die.
func (p *patchTrial) push() {
	switch p.random.IntN(8) {
	case 0:
		require.NoError(p, p.admin.PatchRepo(p.Context(), p.name, api.RepoPatch{Name: new(p.name + "x")}))
		p.name += "x"
	case 1:
		p.pushBranch(api.NoCommit, false)
		p.requireNoEvents()
	}
	whole, _ := git.Find(p.Path)
	head := p.Git("rev-parse", "HEAD")
	p.pushBranch(head, whole.IsAncestor(p.Context(), p.head, head))
	pushed := gitpush.Result{Repo: p.name, Commit: head}
	anyone := func() *client.Client { return []*client.Client{p.admin, p.pusher}[p.random.IntN(2)] }
	var others sync.WaitGroup
	switch sender := anyone(); p.random.IntN(4) {
	case 0:
		clone := filepath.Join(p.TempDir(), "clone")
		p.Git("clone", "--quiet", fmt.Sprint("--depth=", 2+p.random.IntN(5)), "file://"+p.Path, clone)
		shallow, _ := git.Find(clone)
		if _, err := gitpush.PushHistory(p.Context(), sender, shallow, pushed, gitpush.HistoryOptions{}); !errors.Is(err, patches.ErrIncomplete) {
			require.NoError(p, err)
		}
	case 1:
		dying, cancel := context.WithTimeout(p.Context(), time.Duration(p.random.IntN(600))*time.Millisecond)
		defer cancel()
		// What it leaves is judged, however it ends.
		others.Go(func() { _, _ = gitpush.PushHistory(dying, sender, whole, pushed, gitpush.HistoryOptions{}) })
	}
	_, err := gitpush.PushHistory(p.Context(), anyone(), whole, pushed, gitpush.HistoryOptions{Wait: true})
	others.Wait()
	if api.HasCode(err, api.CodeBaseMismatch) { // The other has won each race.
		_, err = gitpush.PushHistory(p.Context(), anyone(), whole, pushed, gitpush.HistoryOptions{Wait: true})
	}
	require.NoError(p, err)
}

func (p *patchTrial) read(watch *modelWatch) (changes []string) {
	for more := true; more; {
		page, err := p.user.Watches().Events(p.Context(), watch.id, api.EventsRequest{Cursor: watch.cursor, Limit: 1 + p.random.IntN(12)})
		require.NoError(p, err)
		for _, event := range page.Events {
			var lines []string
			for _, line := range event.Lines {
				lines = append(lines, line.Sign+line.Text)
			}
			changes = append(changes, changeOf(event.Path, lines))
		}
		watch.cursor, more = page.Cursor, page.More
	}
	return changes
}

func changeOf(path string, lines []string) string {
	return fmt.Sprintf("%s %q", path, slices.Sorted(slices.Values(lines)))
}

func (p *patchTrial) requireNoEvents() {
	for _, watch := range p.watches {
		require.Empty(p, p.read(watch))
	}
}

func (p *patchTrial) check(step int) {
	var rows []string
	lines := map[[2]string][]string{}
	done, err := p.user.Export(p.Context(), "type:diff /^/ repo:"+p.name, func(at *api.ExportFile) error {
		for _, line := range at.Lines {
			rows = append(rows, fmt.Sprintf("%s %s %t %s %s%d %s", at.Commit, at.Date.Format(time.RFC3339), *at.Mainline, at.Path, line.Sign, line.Number, line.Text))
			lines[[2]string{at.Commit, at.Path}] = append(lines[[2]string{at.Commit, at.Path}], line.Sign+line.Text)
		}
		return nil
	})
	require.NoError(p, err)
	require.False(p, done.Partial, done.PartialReasons)
	slices.Sort(rows)
	require.Equal(p, p.Changes(), rows, "step %d", step)

	p.follow(lines, step)
	for i, watch := range p.watches {
		if i > 0 && p.random.IntN(2) == 0 {
			continue
		}
		var want []string
		for _, patch := range p.patches {
			if patch.arrived >= watch.from && !patch.isRepeat {
				want = append(want, patch.change)
			}
		}
		isUnsure := func(change string) bool { return watch.from < step && p.unsure[change] }
		require.ElementsMatch(p, slices.DeleteFunc(want, isUnsure), slices.DeleteFunc(p.read(watch), isUnsure), "step %d, watch %d from step %d", step, i, watch.from)
		watch.from = step + 1
	}
}

// follow is the contract: a patch keeps the arrival of its own commit's, or else of one with the same change that this step has lost.
func (p *patchTrial) follow(lines map[[2]string][]string, step int) {
	merged := map[string][]string{}
	for line := range strings.Lines(p.Git("rev-list", "--first-parent", "--merges", "HEAD")) {
		merge := strings.TrimSpace(line)
		earlier := strings.Fields(p.Git("rev-list", merge+"^")) // With these clocks, git wouldn't leave them all out itself.
		merged[merge] = slices.DeleteFunc(strings.Fields(p.Git("rev-list", merge+"^@")), func(id string) bool { return slices.Contains(earlier, id) })
	}
	lost, copies := maps.Clone(p.patches), map[string]int{}
	maps.DeleteFunc(lost, func(at [2]string, _ modelPatch) bool { return lines[at] != nil })
	next := map[[2]string]modelPatch{}
	for at, own := range lines {
		var ofSides []string
		for _, side := range merged[at[0]] {
			ofSides = append(ofSides, lines[[2]string{side, at[1]}]...)
		}
		patch := modelPatch{changeOf(at[1], own), !slices.ContainsFunc(own, func(line string) bool { return !slices.Contains(ofSides, line) }), step}
		if before, wasThere := p.patches[at]; wasThere {
			patch.arrived = before.arrived
			p.unsure[patch.change] = p.unsure[patch.change] || before.isRepeat != patch.isRepeat || p.unsure[before.change]
		}
		for was, before := range lost {
			if patch.arrived == step && before.change == patch.change && before.isRepeat == patch.isRepeat {
				patch.arrived = before.arrived
				delete(lost, was)
			}
		}
		if !patch.isRepeat {
			copies[patch.change]++
		}
		next[at], p.unsure[patch.change] = patch, p.unsure[patch.change] || copies[patch.change] > 1
	}
	p.patches = next
}
