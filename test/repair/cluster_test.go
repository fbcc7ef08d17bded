//go:build linux && stress

package repair

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const shards = 2

// cluster has two shard processes, and a folder as its store. Every file that it is sent has the word "needle".
type cluster struct {
	*harness.Fleet
	t     *testing.T
	admin *contract.Client
	store string
	flags map[string][]string
}

func start(t *testing.T, catalogs, replicas int, flags ...string) *cluster {
	t.Parallel()
	return launch(t, catalogs, replicas, flags...)
}

// launch is start for a test that is parallel already.
func launch(t *testing.T, catalogs, replicas int, flags ...string) *cluster {
	return launchOn(t, catalogs, replicas, replicas, flags...)
}

func launchOn(t *testing.T, catalogs, processes, replicas int, flags ...string) *cluster {
	c := &cluster{t: t, store: filepath.Join(t.TempDir(), "store"), flags: map[string][]string{}}
	c.setFlags(flags...)
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: catalogs, harness.Gateway: 1, harness.Shard: processes},
		Shards:  shards, Replicas: replicas, Flags: c.flags, StoreFlags: []string{"--store", c.store},
	})
	c.admin = c.Members(harness.Gateway)[0].Admin
	return c
}

// setFlags gives catalogs and shard processes flags for their next start.
func (c *cluster) setFlags(flags ...string) {
	c.flags[harness.Shard] = flags
	c.flags[harness.Catalog] = append([]string{"--snapshot-age=3s", "--object-age=4s", "--rebuild-after=1h"}, flags...)
}

func (c *cluster) kill(roles ...string) {
	for _, m := range c.Members(roles...) {
		m.Kill()
	}
}

// restart also empties the memory of a gateway, which keeps the newest bundles and trees.
func (c *cluster) restart(roles ...string) {
	c.kill(roles...)
	for _, m := range c.Members(roles...) {
		m.Start()
	}
}

func (c *cluster) wipe(members ...*harness.Member) {
	for _, m := range members {
		m.Kill()
		require.NoError(c.t, os.RemoveAll(m.Dir))
	}
	c.StartAll()
}

// settleCheckpoints waits until only checkpoints hold what was pushed, both in the files
// that merges end with. Then it restarts the cluster, so that it takes no more of them by itself.
func (c *cluster) settleCheckpoints(flags ...string) {
	c.passFloor()
	c.Await("the bundles to be collected", func(context.Context) error { return none(c.objects("bundle")) })
	c.setFlags(append(flags, "--checkpoint-every=1h")...)
	c.restart(harness.Catalog, harness.Shard, harness.Gateway)
	c.AwaitHealthy()
}

func none(list []string) error {
	if len(list) > 0 {
		return fmt.Errorf("there are still %v", list)
	}
	return nil
}

// objects returns the paths of the store's objects of a kind.
func (c *cluster) objects(kind string) []string {
	paths, err := filepath.Glob(filepath.Join(c.store, "??", "*."+kind+".*"))
	require.NoError(c.t, err)
	return paths
}

// made returns the objects of a kind that appear while do runs.
func (c *cluster) made(kind string, do func()) []string {
	before := c.objects(kind)
	do()
	fresh := slices.DeleteFunc(c.objects(kind), func(path string) bool { return slices.Contains(before, path) })
	require.NotEmpty(c.t, fresh)
	return fresh
}

// copies returns the checkpoints' objects that equal one of these files.
func (c *cluster) copies(files ...string) (parts []string) {
	for _, file := range files {
		want, _ := os.ReadFile(file) // A merge may have removed it.
		for _, part := range c.objects("part1") {
			if got, err := os.ReadFile(part); err == nil && len(want) > 0 && bytes.Equal(got, want) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// flip changes a bit in the middle of each file that still exists.
func (c *cluster) flip(paths ...string) {
	require.NotEmpty(c.t, paths)
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		if data, err := os.ReadFile(path); err == nil {
			data[len(data)/2] ^= 1
			require.NoError(c.t, os.WriteFile(path, data, 0o600))
		}
	}
}

func (c *cluster) remove(paths ...string) {
	for _, path := range paths {
		require.NoError(c.t, os.RemoveAll(path))
	}
}

// files returns so many files for each of some shards, with content that no other seed has.
func files(seed string, each int, on ...uint32) (list []contract.File) {
	if len(on) == 0 {
		on = []uint32{0, 1}
	}
	for _, shard := range on {
		for n, found := 0, 0; found < each; n++ {
			content := fmt.Sprintf("needle %s %d\n", seed, n)
			if id, _ := blob.Hash([]byte(content)); id.Shard(shards) == shard {
				list = append(list, contract.File{Path: fmt.Sprintf("%s-%d.txt", seed, n), Content: content, Date: time.Unix(1e9+int64(n), 0)})
				found++
			}
		}
	}
	return list
}

// push sends a push until the cluster takes it.
func (c *cluster) push(push contract.Push) *contract.Ack {
	c.t.Helper()
	var ack *contract.Ack
	var err error
	c.Await("a push to be answered", func(ctx context.Context) error {
		ack, err = c.admin.Push(ctx, push)
		if status := contract.StatusOf(err); status < 400 || status >= 500 {
			return err
		}
		return nil
	})
	require.NoError(c.t, err)
	return ack
}

// pushFull returns once the files are searchable, or with a shard process down, once searches are at their commit.
func (c *cluster) pushFull(repo, commit string, list []contract.File) {
	c.t.Helper()
	allUp := !slices.ContainsFunc(c.Members(harness.Shard), func(m *harness.Member) bool { return !m.Running() })
	push := contract.Push{Repo: repo, Commit: commit, Full: true, Files: list, Wait: allUp}
	require.Equal(c.t, allUp, c.push(push).Searchable)
	if !allUp {
		harness.AwaitIndexed(c.t, c.admin, push)
	}
}

// world is the files of each repository.
type world map[string][]contract.File

func (w world) locations() (all []string) {
	for repo, list := range w {
		for _, file := range list {
			all = append(all, repo+"/"+file.Path)
		}
	}
	slices.Sort(all)
	return all
}

func (w world) without(repos ...string) world {
	rest := maps.Clone(w)
	maps.DeleteFunc(rest, func(repo string, _ []contract.File) bool { return slices.Contains(repos, repo) })
	return rest
}

func locationsIn(page *contract.Page) (all []string) {
	for _, result := range page.Results {
		for _, at := range result.Locations {
			all = append(all, at.Repo+"/"+at.Path)
		}
	}
	slices.Sort(all)
	return all
}

// search returns the first answer that misses no shard.
func (c *cluster) search(caller *contract.Client, query string) (page *contract.Page) {
	c.t.Helper()
	c.Await("every shard to answer", func(ctx context.Context) (err error) {
		page, err = caller.Search(ctx, contract.Search{Query: query, Limit: 1000, MaxLocations: 100, TimeoutMS: 10_000})
		if err == nil && page.Shards.Missing > 0 {
			err = fmt.Errorf("%d shards are missing", page.Shards.Missing)
		}
		return err
	})
	return page
}

// requireAll requires that the first answer from every shard has exactly these files, less those of the damaged repositories.
func (c *cluster) requireAll(w world, damaged ...string) {
	c.t.Helper()
	c.requireFound("content:needle", w, damaged...)
}

// requireFound is requireAll for any query.
func (c *cluster) requireFound(query string, w world, damaged ...string) {
	c.t.Helper()
	page := c.search(c.admin, query)
	require.Equal(c.t, damaged, page.Damaged)
	require.Equal(c.t, len(damaged) > 0, page.Partial, page.Reasons)
	require.Equal(c.t, w.without(damaged...).locations(), locationsIn(page))
	for _, result := range page.Results {
		for _, at := range result.Locations {
			file := w[at.Repo][slices.IndexFunc(w[at.Repo], func(f contract.File) bool { return f.Path == at.Path })]
			require.True(c.t, file.Date.Equal(at.Date), "%s/%s is dated %v, and not %v", at.Repo, at.Path, at.Date, file.Date)
		}
	}
}

func (c *cluster) awaitRepaired() {
	c.Await("new checkpoints", func(ctx context.Context) error {
		status, err := c.admin.Status(ctx)
		if err == nil && status.Repairing > 0 {
			err = fmt.Errorf("%d are still being repaired", status.Repairing)
		}
		return err
	})
}

func (c *cluster) awaitLog(text string, members ...*harness.Member) {
	c.Await(text, func(context.Context) error {
		if slices.ContainsFunc(members, func(m *harness.Member) bool { return strings.Contains(m.Log(), text) }) {
			return nil
		}
		return fmt.Errorf("none of %d logs says so", len(members))
	})
}

func (c *cluster) spur(args ...string) harness.Output {
	return harness.Run(c.t, c.AdminToken, append(args, "--server", c.admin.URL)...)
}
