package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// fewPages is a cache that is too small for anything, so that searches keep reading.
const fewPages = 2

// pagesForAll is a cache that holds all of a test's files.
const pagesForAll = 1000

// openOn opens the shard that a file system holds. The caller closes it.
func (w *world) openOn(fs *disktest.FS) (*Shard, error) {
	on := fs.Disk(fewPages)
	if w.disk.TableLimit != 0 { // With few pages, locations would be read thousands of times.
		on = fs.Paging(pagesForAll)
	}
	s, err := OpenAt(on.Path("/shard"), w.table)
	if err == nil {
		s.clock.now = func() time.Time { return time.Unix(0, w.clock.Load()) }
		s.policy.changed = s.clock.now()
	}
	return s, err
}

// recovers requires that a file system's shard opens whole, at this epoch or later, and agrees
// with the model once it has replayed the log.
func (h *history) recovers(fs *disktest.FS, epoch uint64) {
	s, err := h.openOn(fs)
	require.NoError(h.t, err)
	defer s.Close()
	require.GreaterOrEqual(h.t, s.Position().Epoch, epoch)
	require.NoError(h.t, s.Folder.Scrub(h.t.Context(), nil))
	running := h.shards[0]
	h.shards[0] = s
	h.catchUp(s, 0)
	h.checkDigests()
	h.ask()
	h.shards[0] = running
}

// oneShardHistory has a single shard, which the caller replaces.
func oneShardHistory(t *testing.T, seed uint64) *history { return newHistory(t, 3*seed) }

// upkeep makes one random move that may write. It returns the epoch that it saved, if any.
func (h *history) upkeep() (savedEpoch uint64, err error) {
	if h.IntN(2) == 0 {
		h.clock.Add(int64(pick(h.Rand, time.Second, time.Hour)))
		_, err := h.shards[0].Maintain(h.t.Context())
		return 0, err
	}
	saved, err := h.shards[0].Folder.Save(h.t.Context())
	if err != nil {
		return 0, err
	}
	saved.Release()
	return saved.Epoch, nil
}

func TestAPowerCutAtAnyStepLeavesTheLastSaveOrALaterOne(t *testing.T) {
	skipIfShort(t)
	for _, seed := range seeds(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, fs := oneShardHistory(t, seed), disktest.New()
			var cuts []*disktest.FS
			cut := func() error {
				cuts = append(cuts, fs.Crash(h.Rand, pick(h.Rand, 0, 0, 50, 50, 100)))
				return nil
			}
			fs.BeforeChange = cut
			var err error
			h.shards[0], err = h.openOn(fs)
			require.NoError(t, err)
			defer h.shards[0].Close()
			var durable uint64
			for range 16 {
				h.step()
				saved, err := h.upkeep()
				require.NoError(t, err)
				for _, left := range cuts {
					h.recovers(left, durable)
				}
				cuts, durable = nil, max(durable, saved)
				h.recovers(fs.Crash(h.Rand, 0), durable)
			}
			require.Positive(t, durable)
		})
	}
}

// skipIfShort keeps a test that opens a shard hundreds of times to the integration tier, and from the race detector, under which it takes minutes.
func skipIfShort(t *testing.T) {
	t.Helper()
	tier.Integration(t)
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}

func TestFailedWritesLoseNothing(t *testing.T) {
	skipIfShort(t)
	for _, seed := range seeds(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, fs := oneShardHistory(t, seed), disktest.New()
			var err error
			h.shards[0], err = h.openOn(fs)
			require.NoError(t, err)
			defer h.shards[0].Close()
			var durable, failures uint64
			for range 40 {
				h.step()
				stepsLeft := h.IntN(20)
				fs.BeforeChange = func() error {
					stepsLeft--
					if stepsLeft == 0 {
						return syscall.ENOSPC
					}
					return nil
				}
				saved, err := h.upkeep()
				fs.BeforeChange = nil
				if err != nil {
					require.ErrorIs(t, err, syscall.ENOSPC)
					require.NotErrorIs(t, err, ErrDamaged)
					failures++
				}
				durable = max(durable, saved)
				h.ask()
				h.recovers(fs.Crash(h.Rand, pick(h.Rand, 0, 100)), durable)
			}
			require.Positive(t, failures)
		})
	}
}

// useEverything reads a shard in each way that a node does, and applies the log's last entry.
func useEverything(w *world, fs *disktest.FS) error {
	ctx := w.t.Context()
	s, err := w.openOn(fs)
	if err != nil {
		return err
	}
	defer s.Close()
	epoch := s.Position().Epoch
	for _, source := range []string{"alpha path:f14", "beta", "path:f55"} {
		if _, err := scan.Search(ctx, []*Shard{s}, all(view(source, epoch, epoch)), admin); err != nil {
			return err
		}
	}
	id := w.trees[1]["dir/f7.go"].Blob
	if _, err := s.Lookup(context.Background(), &wire.LookupRequest{Epoch: epoch, Text: true, Wants: []*wire.Want{{Blob: id}}}, new(scan.TextReader)); err != nil {
		return err
	}
	if err := s.Apply(stepOf(w.log[epoch], 0)); err != nil {
		return err
	}
	for worked := true; worked; {
		w.clock.Add(int64(maxSegmentSweep))
		if worked, err = s.Maintain(ctx); err != nil {
			return err
		}
	}
	saved, err := s.Folder.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	for _, name := range saved.Files {
		if err := readSaved(saved, name); err != nil {
			return err
		}
	}
	return s.Folder.Scrub(ctx, nil)
}

func readSaved(saved *Saved, name string) error {
	r, err := saved.Open(name)
	if err != nil {
		return err
	}
	defer r.Close()
	_, err = r.ReadAt(make([]byte, r.Size()), 0)
	return err
}

func TestEachReadThatFailsOrLiesIsNoticedAndLeavesNoTrace(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	harmEachRead(t, oneShardHistory(t, 0))
}

func TestEachReadOfPagedLocationsThatFailsOrLiesIsNoticed(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	h := oneShardHistory(t, 0)
	h.disk = smallCache()
	harmEachRead(t, h)
}

func harmEachRead(t *testing.T, h *history) {
	start := disktest.New()
	s, err := h.openOn(start)
	require.NoError(t, err)
	h.shards[0] = s
	h.push(1, numbered(600, "alpha "+strings.Repeat("filler ", 70)))
	h.settle(s)
	h.push(2, numbered(100, "beta "+strings.Repeat("filler ", 100)))
	saved, err := s.Folder.Save(t.Context())
	require.NoError(t, err)
	saved.Release()
	h.setWord(1, access.Private(1))
	h.lastRepo = 2
	require.NoError(t, s.Close())

	harms := map[string]func([]byte) error{
		"fails": func([]byte) error { return syscall.EIO },
		"lies":  func(data []byte) error { data[h.IntN(len(data))] ^= 1 << h.IntN(8); return nil },
	}
	for _, name := range slices.Sorted(maps.Keys(harms)) {
		harm := harms[name]
		for bad := 1; ; bad += tier.Size(1, 5) {
			fs, reads := start.Crash(h.Rand, 0), 0
			fs.AfterRead = func(data []byte) error {
				reads++
				if reads == bad {
					return harm(data)
				}
				return nil
			}
			err := useEverything(h.world, fs)
			if reads < bad {
				require.NoError(t, err)
				require.Greater(t, reads, 30)
				t.Logf("each of %d reads %s", reads, name)
				break
			}
			require.ErrorIs(t, err, ErrDamaged, "read %d %s", bad, name)
			fs.AfterRead = nil
			h.recovers(fs, saved.Epoch)
		}
	}
}

func TestAFolderProvesThatItIsWhole(t *testing.T) {
	w, other := newWorld(t, 1), newWorld(t, 1)
	oldFolder := w.checkpoint(w.shards[0])
	w.push(1, numbered(20, "alpha"))
	// The other shard's files are good, and of the same sizes.
	files := map[string]string{}
	for path, content := range numbered(20, "gamma") {
		files[strings.Replace(path, "dir", "dim", 1)] = content
	}
	other.push(1, files)
	otherFolder := other.checkpoint(other.shards[0])
	only := func(dir, pattern string) string {
		names, err := filepath.Glob(filepath.Join(dir, pattern))
		require.NoError(t, err)
		require.Len(t, names, 1, pattern)
		return names[0]
	}
	replace := func(pattern, from string) func(string) error {
		return func(dir string) error {
			data, err := os.ReadFile(only(from, pattern))
			return errors.Join(err, os.WriteFile(only(dir, pattern), data, 0o600))
		}
	}
	for name, harm := range map[string]func(dir string) error{
		"another segment":          replace("*.seg", otherFolder),
		"other locations":          replace("*.loc", otherFolder),
		"another path index":       replace("*.paths", otherFolder),
		"a segment as path index":  func(dir string) error { return os.Rename(only(dir, "*.seg"), only(dir, "*.paths")) },
		"another manifest":         replace("manifest-*", otherFolder),
		"an older manifest's text": replace("manifest-*", oldFolder),
		"no manifest":              func(dir string) error { return os.Remove(only(dir, "manifest-*")) },
	} {
		dir := w.checkpoint(w.shards[0])
		running := w.open(dir)
		saved, err := running.Folder.Save(t.Context())
		require.NoError(t, err)
		require.NoError(t, harm(dir))
		before := listDir(t, dir)

		require.ErrorIs(t, running.Folder.Scrub(t.Context(), nil), ErrDamaged, name)
		require.True(t, slices.ContainsFunc(saved.Files, func(file string) bool {
			return errors.Is(readSaved(saved, file), ErrDamaged)
		}), name)
		_, err = Open(dir, w.table)
		require.ErrorIs(t, err, ErrDamaged, name)
		require.Equal(t, before, listDir(t, dir), name)
	}
}

func TestAFolderOfVersion1IsBoundToItsFilesByItsNextSave(t *testing.T) {
	w := fixtureWorld(t)
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/v1")))
	upgraded := w.checkpoint(w.open(dir))
	segments, err := filepath.Glob(filepath.Join(upgraded, "*"+segmentExt))
	require.NoError(t, err)
	require.NoError(t, os.Rename(segments[0], segments[0]+".old"))
	require.NoError(t, os.Rename(segments[1], segments[0]))
	require.NoError(t, os.Rename(segments[0]+".old", segments[1]))
	_, err = Open(upgraded, w.table)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestARequestsReadsAreCounted(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(600, "alpha"))
	w.settle(w.shards[0])
	for _, source := range []string{"path:f55", "content:alpha"} {
		req := &wire.SearchRequest{View: w.now(source), Limit: 10}
		var first, second disk.Meter
		w.search(req, scan.Run{Disk: &first})
		w.search(req, scan.Run{Disk: &second})
		require.Positive(t, first.Reads, source)
		require.Zero(t, second.Reads, source)
		require.Positive(t, second.Hits, source)
	}
}
