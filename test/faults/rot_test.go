//go:build linux && stress

package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// These tests change the files of a running shard process, after it has used them.

const rotFiles = 900

// rotPush has enough text for a segment with posting lists. File i alone has the word needle(i).
func rotPush(commit string) contract.Push {
	push := spread("old/r", "settled", rotFiles)
	push.Commit = commit
	for i := range push.Files {
		push.Files[i].Content += needle(i) + "\n" + strings.Repeat("some filler text\n", 30)
	}
	return push
}

func needle(i int) string { return fmt.Sprintf("needle%dz", i) }

// beginRot starts one shard with no load, so that its files stay as they are once it has settled.
func beginRot(t *testing.T, replicas int) *trial {
	t.Parallel()
	shape := minimal(replicas, replicas)
	shape.Shards = 1
	tr := &trial{T: t, Fleet: harness.NewFleet(t, shape)}
	tr.admin = tr.Members(harness.Gateway)[0].Admin
	tr.push(rotPush("first"))
	tr.finds("settled", rotFiles)
	tr.awaitMerges()
	return tr
}

// awaitMerges waits until each replica has one segment and one run, on disk.
func (tr *trial) awaitMerges() {
	merged := func(ctx context.Context) error {
		body, err := tr.admin.Do(ctx, http.MethodGet, "/api/v1/status", nil, nil)
		if err != nil {
			return err
		}
		var status api.Status
		require.NoError(tr, json.Unmarshal(body, &status))
		for _, m := range tr.Members(harness.Shard) {
			if status.Shards.Merging > 0 || len(filesOf(m, ".seg")) != 1 || len(filesOf(m, ".loc")) != 1 {
				return errors.New("a merge is due")
			}
		}
		return nil
	}
	tr.Await("the merges", merged)
	time.Sleep(brief) // The status may have been a moment old.
	tr.Await("the merges", merged)
}

func filesOf(m *harness.Member, ext string) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(harness.Files(m.Dir))), func(name string) bool { return filepath.Ext(name) != ext })
}

// rot changes a member's only file of a kind in place, as a disk would. It returns a function that undoes that.
func (tr *trial) rot(m *harness.Member, ext string, change func(data []byte)) (undo func()) {
	names := filesOf(m, ext)
	require.Len(tr, names, 1)
	good, err := os.ReadFile(names[0])
	require.NoError(tr, err)
	file, err := os.OpenFile(names[0], os.O_WRONLY, 0)
	require.NoError(tr, err)
	tr.Cleanup(func() { require.NoError(tr, file.Close()) })
	write := func(data []byte) {
		_, err := file.WriteAt(data, 0)
		require.NoError(tr, err)
	}
	bad := slices.Clone(good)
	change(bad)
	require.False(tr, bytes.Equal(good, bad))
	write(bad)
	return func() { write(good) }
}

// zeroLists clears a segment's posting lists, which it finds as docs/formats/segment.md says.
func zeroLists(segment []byte) {
	le, footer := binary.LittleEndian, segment[len(segment)-72:]
	docs, blocks, tiers := le.Uint32(footer[12:]), le.Uint32(footer[16:]), le.Uint32(footer[20:])
	records, lists := le.Uint64(footer[28:]), le.Uint64(footer[36:])
	clear(segment[records+uint64(32*docs+8*blocks+4*tiers):][:lists])
}

// misspell flips one bit of a path in a file of locations.
func misspell(path string) func([]byte) {
	return func(locations []byte) { locations[bytes.Index(locations, []byte(path))] ^= 1 }
}

// showsOnly requires that the next complete answer has exactly a push's paths, at its commit.
func (tr *trial) showsOnly(push contract.Push) {
	tr.Helper()
	var page *contract.Page
	tr.Await("a complete answer", func(ctx context.Context) (err error) {
		if page, err = tr.search(ctx, "settled"); err == nil && page.Partial {
			err = fmt.Errorf("it has %+v", page.Coverage)
		}
		return err
	})
	missing := map[string]bool{}
	for _, file := range push.Files {
		missing[file.Path] = true
	}
	for _, result := range page.Results {
		for _, at := range result.Locations {
			require.True(tr, missing[at.Path], "%s isn't in commit %s", at.Path, at.Commit)
			require.Equal(tr, push.Commit, at.Commit)
			delete(missing, at.Path)
		}
	}
	require.Zero(tr, len(missing), "files are missing from a complete answer")
}

func TestPostingsThatRotAfterTheirFirstUseHideNoMatch(t *testing.T) {
	tr := beginRot(t, 1)
	tr.showsOnly(rotPush("first"))
	tr.rot(tr.Members(harness.Shard)[0], ".seg", zeroLists)
	tr.showsOnly(rotPush("first"))
}

func TestATwinAnswersForAReplicaWhoseSegmentHasRotted(t *testing.T) {
	tr := beginRot(t, 2)
	// Only a replica that is asked can notice, so they take turns.
	tr.restartShards()
	turn := 0
	tr.Await("a replica to notice", func(ctx context.Context) error {
		m := tr.Members(harness.Shard)[turn%2]
		undo := tr.rot(m, ".seg", func(segment []byte) { clear(segment[:len(segment)/2]) })
		defer undo()
		turn++
		for i := range 10 {
			page, err := tr.search(ctx, needle((10*turn+i)%rotFiles))
			require.NoError(t, err)
			require.False(t, page.Partial, "%+v", page.Coverage)
			require.Len(t, page.Results, 1)
		}
		time.Sleep(brief / 4)
		discarded, err := m.Metric(ctx, "spur_shard_replicas_discarded_total")
		if err == nil && discarded == 0 {
			err = errors.New("it hasn't")
		}
		return err
	})
	tr.AwaitHealthy()
	tr.showsOnly(rotPush("first"))
}

// restartShards empties the shard processes' caches.
func (tr *trial) restartShards() {
	for _, m := range tr.Members(harness.Shard) {
		m.Kill()
		m.Start()
	}
	tr.AwaitHealthy()
}

func TestARottedLocationDoesNotMixTwoCommits(t *testing.T) {
	tr := beginRot(t, 1)
	next := rotPush("second")
	next.Wait = true
	removed := next.Files[rotFiles-1].Path
	next.Files = next.Files[:rotFiles-1]
	tr.rot(tr.Members(harness.Shard)[0], ".loc", misspell(removed))
	tr.push(next)
	tr.showsOnly(next)
}

func TestAChangeOfSettingsDoesNotCopyARottedLocation(t *testing.T) {
	tr := beginRot(t, 1)
	m, push := tr.Members(harness.Shard)[0], rotPush("first")
	undo := tr.rot(m, ".loc", misspell(push.Files[rotFiles-1].Path))
	require.NoError(t, tr.admin.PatchRepo(t.Context(), push.Repo, contract.Patch{"archived": true}))
	tr.finds("is:archived "+needle(0), 1)
	undo() // From here on, only a copy could be wrong.
	tr.showsOnly(push)

	tr.awaitMerges()
	time.Sleep(snapshotAge) // for a checkpoint
	tr.diskFrom("empty the disk of", t.TempDir()).inject(tr, m)
	tr.showsOnly(push)
	tr.finds("is:archived settled", rotFiles)
}
