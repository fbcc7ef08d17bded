//go:build integration

package supervise_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

var roomSeed = flag.Uint64("room-seed", 1, "the seed of the history on small disks")

// cramped is a cluster whose shard processes each have a small disk of their own.
type cramped struct {
	*harness.Fleet
	t      *testing.T
	admin  *contract.Client
	random *rand.Rand
	// canaries counts the small owners' repositories, each of which has canaryFiles that no step changes.
	canaries int
}

const canaryFiles = 8

// newCramped takes the disks' sizes in MiB. It returns nil outside the mount namespace, where the test has already run.
func newCramped(t *testing.T, shards, replicas int, sizes ...int) *cramped {
	root := smallDisk(t, "1m")
	if root == "" {
		return nil
	}
	c := &cramped{t: t, random: rand.New(rand.NewPCG(*roomSeed, 0))}
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: len(sizes)}, Shards: shards, Replicas: replicas,
		Flags: map[string][]string{harness.Catalog: {"--snapshot-age", "3s", "--rebuild-after", "10s"}, harness.Shard: {"--checkpoint-every", "2s"}},
	})
	c.admin = c.Members(harness.Gateway)[0].Admin
	for i, m := range c.Members(harness.Shard) {
		m.Kill()
		m.Dir = filepath.Join(root, m.Name)
		require.NoError(t, os.Mkdir(m.Dir, 0o700))
		require.NoError(t, syscall.Mount("none", m.Dir, "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", sizes[i])))
	}
	t.Cleanup(func() {
		if t.Failed() {
			c.describe()
		}
	})
	c.StartAll()
	c.AwaitHealthy()
	c.pushCanary()
	return c
}

func (c *cramped) status(ctx context.Context) (status api.Status, err error) {
	body, err := c.admin.JSON(ctx, http.MethodGet, "/api/v1/status", nil)
	return status, errors.Join(err, json.Unmarshal(body, &status))
}

func (c *cramped) describe() {
	status, err := c.status(context.Background())
	c.t.Logf("the status has %+v, and %+v: %v", status.Shards, status.Machines, err)
	for _, m := range c.Members(harness.Shard) {
		sizes := map[string]int64{}
		for path, size := range harness.Files(m.Dir) {
			sizes[filepath.Base(filepath.Dir(path))+"/*"+filepath.Ext(path)] += size >> 10
		}
		c.t.Logf("%s has these KiB: %v", m.Name, sizes)
	}
}

func (c *cramped) awaitStatus(what string, holds func(api.Status) bool) {
	c.t.Helper()
	c.Await(what, func(ctx context.Context) error {
		status, err := c.status(ctx)
		if err == nil && !holds(status) {
			err = fmt.Errorf("the status has %+v, and %+v", status.Shards, status.Machines)
		}
		return err
	})
}

func waitsForRoom(m api.Machine) bool { return len(m.WaitsForRoom) > 0 }

func isReplicated(s api.Status) bool {
	return s.Shards.Replicated == s.Shards.Total && s.Shards.WithoutRoom == 0 && !slices.ContainsFunc(s.Machines, func(m api.Machine) bool { return !m.IsWell() })
}

// hasLostItsRoom reports whether a machine is down, and some shard's other disk has only its reserve left.
func (c *cramped) hasLostItsRoom(ctx context.Context) bool {
	room, err := c.Members(harness.Catalog)[0].Metric(ctx, "spur_catalog_disk_room_bytes")
	return err == nil && room <= 0 && slices.ContainsFunc(c.Members(harness.Shard), func(m *harness.Member) bool { return !m.Running() })
}

// pushCanary has a new owner push a few small files, which must be taken as soon as the reports have settled, unless a lost machine had the last room.
func (c *cramped) pushCanary() {
	c.t.Helper()
	push := contract.Push{Repo: fmt.Sprint("small", c.canaries, "/r"), Commit: "1", Full: true, Wait: true}
	for i := range canaryFiles {
		push.Files = append(push.Files, contract.File{Path: fmt.Sprint(i), Content: fmt.Sprintln("canary", c.canaries, i)})
	}
	c.Await("a small owner's push to be taken", func(ctx context.Context) error {
		_, err := c.admin.Push(ctx, push)
		if err == nil {
			c.canaries++
		} else if contract.StatusOf(err) == http.StatusRequestEntityTooLarge && c.hasLostItsRoom(ctx) {
			return nil
		}
		return err
	})
	c.Await("every shard to answer", func(ctx context.Context) error {
		found, err := c.admin.Export(ctx, "canary")
		if err == nil && (found.Closing.Partial || len(found.Files) != c.canaries*canaryFiles) {
			err = fmt.Errorf("%d files are found: %+v", len(found.Files), found.Closing)
		}
		return err
	})
}

// text returns files of random letters, with about so many bytes in all.
func (c *cramped) text(bytes int) (files []contract.File) {
	const lineBytes, lines = 60, 800
	line := make([]byte, lineBytes)
	for ; bytes > 0; bytes -= lines * lineBytes * 4 / 3 {
		var text strings.Builder
		for range lines {
			for i := range line {
				line[i] = byte(c.random.Uint32())
			}
			text.WriteString(base64.StdEncoding.EncodeToString(line) + "\n")
		}
		files = append(files, contract.File{Path: fmt.Sprint("data/", len(files)), Content: text.String()})
	}
	return files
}

func tinyFiles(count int) (files []contract.File) {
	for i := range count {
		files = append(files, contract.File{Path: fmt.Sprintf("src/pkg%d/file%d.go", i/100, i), Content: fmt.Sprintln("// common", i%500)})
	}
	return files
}

// offer reports whether a push is taken. It may be refused only for want of room.
func (c *cramped) offer(by *contract.Client, push contract.Push) bool {
	c.t.Helper()
	_, err := by.Push(c.t.Context(), push)
	if refusal, ok := errors.AsType[*contract.Refusal](err); ok && strings.Contains(refusal.Message, "the shards' disks") {
		return false
	}
	require.NoError(c.t, err)
	return true
}

func usedMiB(t *testing.T, m *harness.Member) uint64 {
	var disk syscall.Statfs_t
	require.NoError(t, syscall.Statfs(m.Dir, &disk))
	return (disk.Blocks - disk.Bfree) * uint64(disk.Bsize) >> 20
}

func emptyDisk(t *testing.T, m *harness.Member) {
	entries, err := os.ReadDir(m.Dir)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(m.Dir, entry.Name())))
	}
}

func TestChangesOfReadersWaitForRoomAndRemovalsDoNot(t *testing.T) {
	t.Parallel()
	c := newCramped(t, 2, 1, 40)
	if c == nil {
		return
	}
	files := tinyFiles(30_000)
	harness.PushSearchable(t, c.admin, contract.Push{Repo: "big/r", Commit: "1", Full: true, Files: files, Settings: &contract.Settings{Readers: []string{"user:u0"}}})
	postponed := false
	for i := range 12 {
		former, err := c.admin.NewToken(t.Context(), fmt.Sprint("u", i), 0)
		require.NoError(t, err)
		require.NoError(t, c.admin.PatchRepo(t.Context(), "big/r", contract.Patch{"readers": []string{fmt.Sprint("user:u", i+1)}}))
		page, err := c.admin.As(former).Search(t.Context(), contract.Search{Query: "common"})
		require.NoError(t, err)
		require.Empty(t, page.Results)
		status, err := c.status(t.Context())
		require.NoError(t, err)
		postponed = postponed || status.Shards.PostponedChanges > 0
	}
	require.True(t, postponed)
	c.pushCanary()
	last, err := c.admin.NewToken(t.Context(), "u12", 0)
	require.NoError(t, err)
	c.Await("the last reader to get the files", func(ctx context.Context) error {
		page, err := c.admin.As(last).Search(ctx, contract.Search{Query: "common"})
		if err == nil && len(page.Results) == 0 {
			err = errors.New("none is found")
		}
		return err
	})
	require.NotContains(t, c.Members(harness.Shard)[0].Log(), syscall.ENOSPC.Error())
}

func TestAReplicaOnASmallerDiskYieldsAndReturnsAfterADeletion(t *testing.T) {
	t.Parallel()
	c := newCramped(t, 1, 2, 200, 24)
	if c == nil {
		return
	}
	const repos = 12
	for i := range repos {
		harness.PushSearchable(t, c.admin, contract.Push{Repo: fmt.Sprint("big/r", i), Commit: "1", Full: true, Files: c.text(1 << 20)})
	}
	small := c.Members(harness.Shard)[1]
	c.awaitStatus("the status to tell of the wait", func(s api.Status) bool { return s.Shards.Replicated == 0 && waitsForRoom(s.Machines[1]) })
	for i := 2; i < repos; i++ {
		require.NoError(t, c.admin.DeleteRepo(t.Context(), fmt.Sprint("big/r", i)))
	}
	c.awaitStatus("the replica to return", isReplicated)
	c.pushCanary()
	c.Await("the deleted content to go", func(context.Context) error {
		if used := usedMiB(t, small); used > 8 {
			return fmt.Errorf("the disk has %d MiB", used)
		}
		return nil
	})
}

func TestAStaleFolderMakesRoomForItsReplacement(t *testing.T) {
	t.Parallel()
	c := newCramped(t, 1, 2, 200, 200)
	if c == nil {
		return
	}
	away := c.Members(harness.Shard)[1]
	harness.PushSearchable(t, c.admin, contract.Push{Repo: "big/old", Commit: "1", Full: true, Files: c.text(8 << 20)})
	c.awaitStatus("the shard to be merged", func(s api.Status) bool { return s.Shards.Merging == 0 && isReplicated(s) })
	away.Stop()
	// It has room for the old content or the new, and not for both.
	require.NoError(t, syscall.Mount("", away.Dir, "", syscall.MS_REMOUNT, fmt.Sprintf("size=%dm", usedMiB(t, away)*3/2)))
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "big/old"))
	harness.PushSearchable(t, c.admin, contract.Push{Repo: "big/new", Commit: "1", Full: true, Files: c.text(5 << 20)})
	away.Start()
	c.AwaitHealthy()
	c.pushCanary()
}

func TestAMachineWithoutRoomIsGivenNoReplica(t *testing.T) {
	t.Parallel()
	c := newCramped(t, 2, 1, 200)
	if c == nil {
		return
	}
	harness.PushSearchable(t, c.admin, contract.Push{Repo: "big/r", Commit: "1", Full: true, Files: c.text(4 << 20)})
	c.awaitStatus("the shards to be merged", func(s api.Status) bool { return s.Shards.Merging == 0 })
	full, first := c.Add(harness.Shard), c.Members(harness.Shard)[0]
	full.Dir = filepath.Join(filepath.Dir(first.Dir), full.Name)
	full.Start()
	c.awaitStatus("the machine to join", func(s api.Status) bool { return len(s.Machines) == 2 })
	_, err := c.admin.JSON(t.Context(), http.MethodPost, "/api/v1/machines/"+first.Name+"/drain", api.DrainRequest{Draining: true})
	require.NoError(t, err)
	c.awaitStatus("the status to tell of the wait", func(s api.Status) bool {
		require.Zero(t, s.Machines[1].Shards)
		return s.Shards.WithoutRoom == 2
	})
}

// crampedHistory takes random steps that each use or free room.
type crampedHistory struct {
	*cramped
	token *contract.Client
	// repos has the large owners' repositories, as they were last pushed.
	repos  map[string]contract.Push
	pushes int
}

func (h *crampedHistory) pusher() *contract.Client {
	return []*contract.Client{h.admin, h.token}[h.random.IntN(2)]
}

func (h *crampedHistory) create(files []contract.File) {
	h.pushes++
	push := contract.Push{Repo: fmt.Sprint("big", h.random.IntN(2), "/r", h.pushes), Commit: "first", Full: true, Files: files}
	if h.offer(h.pusher(), push) {
		h.repos[push.Repo] = push
	}
}

// withRepo makes a step of one that needs a repository.
func (h *crampedHistory) withRepo(step func(last contract.Push)) func() {
	return func() {
		if names := slices.Sorted(maps.Keys(h.repos)); len(names) > 0 {
			step(h.repos[names[h.random.IntN(len(names))]])
		}
	}
}

func (h *crampedHistory) redate(last contract.Push) {
	h.pushes++
	push := contract.Push{Repo: last.Repo, Base: &last.Commit, Commit: fmt.Sprint(h.pushes)}
	for _, file := range last.Files {
		push.Files = append(push.Files, contract.File{Path: file.Path, OnlyDate: true, Date: time.Unix(int64(1e9+h.pushes), 0)})
	}
	if h.offer(h.pusher(), push) {
		h.repos[last.Repo] = contract.Push{Repo: last.Repo, Commit: push.Commit, Files: last.Files}
	}
}

func (h *crampedHistory) changeReaders(last contract.Push) {
	for range 1 + h.random.IntN(4) {
		change := contract.Patch{"public": h.random.IntN(4) == 0, "readers": []string{fmt.Sprint("user:u", h.random.IntN(100))}}
		require.NoError(h.t, h.admin.PatchRepo(h.t.Context(), last.Repo, change))
	}
}

func (h *crampedHistory) delete(last contract.Push) {
	require.NoError(h.t, h.admin.DeleteRepo(h.t.Context(), last.Repo))
	delete(h.repos, last.Repo)
}

func (h *crampedHistory) resize(field string, to int) {
	_, err := h.admin.JSON(h.t.Context(), http.MethodPatch, "/api/v1/cluster", map[string]int{field: to})
	require.NoError(h.t, err)
}

// loseMachine takes one away during some pushes, if the others can stand in for it. It returns with its old disk, or an empty one.
func (h *crampedHistory) loseMachine() {
	all := h.Members(harness.Shard)
	lost, isEmptied, meanwhile := all[h.random.IntN(len(all))], h.random.IntN(2) == 0, h.text(2<<20)
	h.awaitStatus("the pushes to be indexed", func(s api.Status) bool { return s.PendingPushes == 0 })
	status, err := h.status(h.t.Context())
	require.NoError(h.t, err)
	if !isReplicated(status) || slices.ContainsFunc(status.Machines, waitsForRoom) {
		return
	}
	lost.Kill()
	h.create(meanwhile)
	h.withRepo(h.delete)()
	h.pushCanary()
	if isEmptied {
		emptyDisk(h.t, lost)
	}
	lost.Start()
}

func TestSmallUnequalDisksStopNoShardAndNoSmallOwnerAndHealAfterDeletions(t *testing.T) {
	if !tier.Stress() {
		t.Skip("it runs with -tags stress")
	}
	t.Parallel()
	sizes := rand.New(rand.NewPCG(*roomSeed, 1))
	c := newCramped(t, 2, 2, 16+sizes.IntN(16), 24+sizes.IntN(24), 32+sizes.IntN(32))
	if c == nil {
		return
	}
	token, err := c.admin.NewToken(t.Context(), "ci", 0, "big0", "big1")
	require.NoError(t, err)
	h := &crampedHistory{cramped: c, token: c.admin.As(token), repos: map[string]contract.Push{}}
	pushText := func() { h.create(h.text(1<<19 + h.random.IntN(2<<20))) }
	steps := []struct {
		name   string
		weight int
		take   func()
	}{
		{"push text", 8, pushText},
		{"push tiny files", 3, func() { h.create(tinyFiles(2000 + h.random.IntN(15_000))) }},
		{"fork", 2, h.withRepo(func(last contract.Push) { h.create(last.Files) })},
		{"change readers", 3, h.withRepo(h.changeReaders)},
		{"give dates", 2, h.withRepo(h.redate)},
		{"delete", 2, h.withRepo(h.delete)},
		{"split", 1, func() { h.resize("shards", 4) }},
		{"change the replicas", 1, func() { h.resize("replicas", 2+h.random.IntN(2)) }},
		{"lose a machine", 2, h.loseMachine},
	}
	var lottery []int
	for i, step := range steps {
		lottery = append(lottery, slices.Repeat([]int{i}, step.weight)...)
	}
	t.Log("seed", *roomSeed)
	for range 30 {
		step := steps[lottery[h.random.IntN(len(lottery))]]
		t.Log(time.Now().Format(time.TimeOnly), step.name)
		step.take()
		h.pushCanary()
	}
	for _, name := range slices.Sorted(maps.Keys(h.repos)) {
		h.delete(h.repos[name])
	}
	h.awaitStatus("the cluster to heal", func(s api.Status) bool {
		isSplitting := s.Shards.Split != nil && s.Shards.Split.WaitsFor == api.SplitAwaitsRoom
		return isReplicated(s) && !isSplitting && s.Shards.PostponedChanges == 0 && !slices.ContainsFunc(s.Machines, waitsForRoom)
	})
	h.pushCanary()
}
