package shard

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func worldWithFullDisk(t *testing.T) (w *world, free func()) {
	w, fs := newWorld(t, 1), disktest.New()
	s, err := w.openOn(fs)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	w.shards[0] = s
	for _, u := range w.log {
		require.NoError(t, s.Apply(stepOf(u, 0)))
	}
	w.setWord(1, public)
	fs.BeforeChange = func() error { return syscall.ENOSPC }
	return w, func() { fs.BeforeChange = nil }
}

func TestAShardIsFullUntilItsDiskTakesWhatWaits(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const size = 1 << 20
	w, free := worldWithFullDisk(t)
	s := w.shards[0]
	for i := 0; !s.Staging.IsFull(); i++ {
		require.LessOrEqual(t, i*size, 32<<20)
		p := w.newPush(1, map[string]string{"a.txt": fmt.Sprintln(i) + strings.Repeat("filler\n", size/7)})
		ops, blobs := w.slice(p, p.ops, 0)
		if err := s.Staging.Stage(t.Context(), p.Push, ops, blobs); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
	}
	free()
	w.settle(s)
	require.False(t, s.Staging.IsFull())
}

func TestStagingThatFailsAgainAndAgainTakesNoMoreMemory(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	for _, files := range []int{maxLooseEvents, 3 * maxLooseEvents} {
		w, free := worldWithFullDisk(t)
		s, copies := w.shards[0], map[string]string{}
		for i := range files {
			copies[fmt.Sprint(i, strings.Repeat("d", 200))] = "alpha\n"
		}
		p := w.newPush(1, copies)
		ops, blobs := w.slice(p, p.ops, 0)
		heldAfter := func(attempts int) []int {
			for range attempts {
				_ = s.Staging.Stage(t.Context(), p.Push, ops, blobs) // Some fit in memory.
			}
			staged := s.Staging.staged[p.Seq]
			return []int{len(staged.pins), len(staged.loose), len(staged.runs)}
		}
		require.Equal(t, heldAfter(2*fanIn), heldAfter(fanIn))

		free()
		w.stage(p, p.ops)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
		w.check(all(w.now("alpha")), admin)
	}
}

func manyFiles(count int, prefix string) map[string]string {
	files := map[string]string{}
	for i := range count {
		files[fmt.Sprint(prefix, i)] = "alpha\n"
	}
	return files
}

func TestAFullDiskStopsNoDeletionAndNoChangeOfAccess(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	files := manyFiles(8000, "src/")
	files[strings.Repeat("node_modules/", 30)] = "alpha\n"
	removal := map[string]string{}
	for path := range files {
		removal[path] = deleted
	}
	for name, c := range map[string]struct {
		change func(*world)
		left   int
	}{
		"deleting the repository": {func(w *world) { w.setWord(1, 0) }, 0},
		"archiving it":            {func(w *world) { w.setWord(1, public.With(false, true)) }, 1},
		"deleting its files":      {func(w *world) { w.push(1, removal) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, free := worldWithFullDisk(t)
			fs := w.shards[0].Folder.dir.Disk.FS.(*disktest.FS)
			refuse := fs.BeforeChange
			free()
			w.push(1, files)
			w.settle(w.shards[0])
			fs.BeforeChange = refuse
			c.change(w)
			require.Len(t, w.find("alpha path:src/7999", admin), c.left)
			free()
			w.expire()
			w.settle(w.shards[0])
			require.Len(t, w.find("alpha path:src/7999", admin), c.left)
			require.Zero(t, w.shards[0].state.current.runsInMemory)
		})
	}
}

func TestLocationsWaitForAFullDiskInBoundedMemory(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w, free := worldWithFullDisk(t)
	s := w.shards[0]
	for fork := 0; !s.Staging.IsFull(); fork++ {
		require.Less(t, s.Stats().RunBytes, uint64(maxPushedInMemory+maxRunInMemory))
		w.push(1, manyFiles(3000, fmt.Sprint(strings.Repeat("d", 100), fork, "/")))
	}
	free()
	w.settle(s)
	require.False(t, s.Staging.IsFull())
}

func TestAStepWaitsForTheDiskOnceRunsFillTheirMemory(t *testing.T) {
	w, _ := worldWithFullDisk(t)
	maker := &w.shards[0].maker
	events := []locations.Event{{Path: []byte("a"), Repo: 1}}
	built, err := maker.buildRun(t.Context(), events, allowance{evenIfFull: true, held: maxRunsInMemory / 2})
	require.NoError(t, err)
	built.letGo()
	_, err = maker.buildRun(t.Context(), events, allowance{evenIfFull: true, held: maxRunsInMemory})
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestAMergeWaitsForItsRoomUnlessItMayFreeSome(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := newWorld(t, 1)
	s, free := w.shards[0], int64(0)
	account := room.NewAccount(func() (int64, bool) { return free, true })
	s.SetAccount(account)
	w.setWord(1, public)
	w.setWord(2, public)
	w.push(1, manyFiles(8000, "a/"))
	w.push(2, manyFiles(8000, "b/"))
	w.settle(s)
	require.Equal(t, 2, s.Stats().Runs)
	require.Equal(t, room.Merges, account.Waits(time.Now())[0].Work)

	w.setWord(2, 0)
	dead, err := s.DeadRows()
	require.NoError(t, err)
	require.InDelta(t, s.Stats().RunBytes-dead, s.state.current.runs[0].Size(), float64(dead)/20)
	w.expire()
	w.settle(s)
	require.Equal(t, 8000, s.Stats().Events)
}

func TestAnUpgradeWithRoomForOneCopyOfASegmentWritesOnlyOne(t *testing.T) {
	for _, fixture := range []string{"testdata/v1", "testdata/v3"} {
		w := fixtureWorld(t)
		w.openFixture(fixture)
		s := w.shards[0]
		s.SetAccount(room.NewAccount(func() (int64, bool) { return 1, true }))
		s.Upgrade.SetTwins(func(context.Context) []Twin {
			require.Fail(t, "a twin's segments would be a second copy")
			return nil
		})
		w.checkThroughUpgrade(fixtureQueries...)
		w.settle(s)
		w.shards[0] = w.open(w.checkpoint(s))
		for _, source := range fixtureQueries {
			w.check(all(w.now(source)), admin)
		}
	}
}

// fullDisk takes no more bytes than have been removed from it since it filled.
type fullDisk struct {
	disk.FS
	// free is nil until then.
	free *int64
}

func (f *fullDisk) Remove(name string) error {
	if file, err := f.Open(name); err == nil && f.free != nil {
		size, _ := file.Size()
		*f.free += size
		_ = file.Close()
	}
	return f.FS.Remove(name)
}

func (f *fullDisk) Create(name string) (disk.WriteFile, error) {
	file, err := f.FS.Create(name)
	return fullDiskFile{file, f}, err
}

type fullDiskFile struct {
	disk.WriteFile
	on *fullDisk
}

func (f fullDiskFile) Write(data []byte) (int, error) {
	if free := f.on.free; free != nil {
		if *free < int64(len(data)) {
			return 0, syscall.ENOSPC
		}
		*free -= int64(len(data))
	}
	return f.WriteFile.Write(data)
}

func TestADeletionGivesItsRoomBackOnADiskThatIsFullToTheLastByte(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w, fs := newWorld(t, 1), &fullDisk{FS: disktest.New()}
	dir := (&disk.Disk{FS: fs, Cache: disk.NewCache(1 << 20)}).Path("/shard")
	s, err := OpenAt(dir, w.table)
	require.NoError(t, err)
	defer s.Close()
	s.clock.now = func() time.Time { return time.Unix(0, w.clock.Load()) }
	w.shards[0] = s
	w.catchUp(s, 0)
	w.push(1, numbered(20, "alpha"))
	w.push(2, numbered(9000, "beta"))
	w.settle(s)
	require.NoError(t, s.Folder.saveNow())
	before := s.Folder.DiskBytes()

	fs.free = new(int64)
	w.setWord(2, 0)
	w.expire()
	for range 20 {
		w.clock.Add(int64(maxSegmentSweep))
		if _, err := s.Maintain(t.Context()); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.NoError(t, s.Folder.saveNow())
		}
	}
	require.NoError(t, s.Folder.saveNow())
	require.Greater(t, *fs.free, int64(before)*9/10)
	require.NoError(t, s.Close())
	reopened, err := OpenAt(dir, w.table)
	require.NoError(t, err)
	defer reopened.Close()
	w.shards[0] = reopened
	w.check(all(w.now("alpha OR beta")), admin)
}

func TestTextThatNeverGetsAnIndexClaimsNoRoomForOne(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(100, "alpha"))
	w.settle(w.shards[0])
	require.Zero(t, w.shards[0].Stats().Room(0).Unwritten)
}
