package catalog

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/archiver"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// copyOfStore returns the store as a crash of everything else would leave it.
func (c *cluster) copyOfStore() *memstore.Store {
	copied := memstore.New()
	for _, name := range c.store.Names() {
		if data, err := c.store.Get(c.t.Context(), name, 0, -1); err == nil {
			copied.Plant(name, data)
		}
	}
	return copied
}

// recoverable returns how many repositories a store alone brings back, and what it says may be lost.
func recoverable(t *testing.T, store objstore.Store) (repos uint64, loss string) {
	t.Helper()
	plan, err := recovery.Prepare(t.Context(), recovery.Config{Store: store, Work: t.TempDir()})
	require.NoError(t, err)
	defer plan.Close()
	return plan.Repos, plan.Loss
}

// requireRecoversAll requires that a recovery follows the archive to its end, and finds so many repositories.
func requireRecoversAll(t *testing.T, store objstore.Store, want uint64, harm string) {
	t.Helper()
	repos, loss := recoverable(t, store)
	require.Equal(t, want, repos, harm)
	require.Regexp(t, "^The store has the log up to", loss, harm)
	require.NotContains(t, loss, "ISN'T WHOLE", harm)
}

// create makes n more repositories, a few each second, and returns when each was answered.
func (c *cluster) create(answered []time.Time, n int) []time.Time {
	for range n {
		c.set(&wire.SetRepo{Name: fmt.Sprint("o/r", len(answered))})
		answered = append(answered, time.Now())
		time.Sleep(300 * time.Millisecond)
	}
	return answered
}

func TestTheStoreAloneHasAllButTheLastFiveSecondsThroughChangesOfLeader(t *testing.T) {
	tier.Integration(t)
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		var answered []time.Time
		var copies []*memstore.Store
		var due []int
		for range 6 {
			answered = c.create(answered, 25)
			old, _ := c.roles()
			old.pause(true)
			for range 6 {
				time.Sleep(time.Second)
				limit := time.Now().Add(-5 * time.Second)
				copies = append(copies, c.copyOfStore())
				due = append(due, len(slices.DeleteFunc(slices.Clone(answered), limit.Before)))
			}
			old.pause(false)
		}
		for i, store := range copies {
			repos, loss := recoverable(t, store)
			require.GreaterOrEqual(t, int(repos), due[i])
			require.Contains(t, loss, "last 5 seconds")
		}
		listing, err := archive.List(t.Context(), c.store)
		require.NoError(t, err)
		require.Less(t, len(listing), 30, "of about 80 objects, the old ones are collected")
	})
}

func TestNoOneDamagedObjectChangesWhatIsRecovered(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.create(nil, 45)
		require.NoError(t, c.members[0].stop())
		for _, name := range c.store.Names() {
			data, err := c.store.Get(t.Context(), name, 0, -1)
			require.NoError(t, err)
			if !objstore.InArchive(name) {
				continue
			}
			other, err := c.store.Get(t.Context(), c.store.Names()[0], 0, -1)
			require.NoError(t, err)
			flipped := slices.Clone(data)
			flipped[len(data)/2] ^= 4
			for how, bad := range map[string][]byte{"flipped": flipped, "cut": data[:len(data)/2], "another's bytes": other, "removed": nil} {
				store := c.copyOfStore()
				store.Plant(name, bad)
				if bad == nil {
					require.NoError(t, store.Delete(t.Context(), name))
				}
				requireRecoversAll(t, store, 45, name+" "+how)
			}
		}
	})
}

func TestAHoleInTheArchiveIsNeverPassedOver(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.create(nil, 10) // This ends before the first checkpoint.
		require.NoError(t, c.members[0].stop())
		listing, err := archive.List(t.Context(), c.store)
		require.NoError(t, err)
		for _, o := range listing[2:4] {
			require.NoError(t, c.store.Delete(t.Context(), o.Name))
		}
		repos, loss := recoverable(t, c.store)
		require.Less(t, repos, uint64(10))
		require.Contains(t, loss, "later entries that can't be used")
	})
}

func TestNoWriteIsAnsweredWhileTheArchiveStillEndsWithASeed(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.create(nil, 3)
		require.NoError(t, c.members[0].stop())
		c.storeFull.Store(true)
		c.recoverFrom(c.store)
		time.Sleep(2 * electionAfter)

		c.begin(admin, 0) // Searches go on.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := c.Submit(ctx, &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/refused", Create: true}}})
		require.Error(t, err)

		// Once a write is answered, no one object's loss lets an empty etcd start from the seed.
		c.storeFull.Store(false)
		c.set(&wire.SetRepo{Name: "o/answered"})
		store := c.copyOfStore()
		listing, err := archive.List(t.Context(), store)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), listing.Newest().Name))
		_, err = archive.ForEmptyLog(t.Context(), store)
		require.ErrorIs(t, err, archive.ErrUsed)
	})
}

func TestWritesGoOnWithoutTheStoreAfterTheLeaderHasStopped(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		leads, _ := c.roles()
		require.NoError(t, leads.stop())
		c.storeFull.Store(true)
		c.set(&wire.SetRepo{Name: "o/answered"})
	})
}

func TestWritesGoOnWhileTheStoreIsFullAndTheArchiveCatchesUp(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.storeFull.Store(true)
		c.create(nil, 2*archiver.MaxRecent) // Most of these must come from the log again.
		c.storeFull.Store(false)
		time.Sleep(2 * archiveEvery)
		repos, _ := recoverable(t, c.copyOfStore())
		require.Equal(t, uint64(2*archiver.MaxRecent), repos)
	})
}

func TestAFullStoreIsCollectedButKeepsWhatItsArchiveNeeds(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		begin := c.begin(admin, 0)
		put := func() string {
			name, err := c.store.Put(t.Context(), begin.Cluster.Id, "tree", begin.Head, []byte("run"))
			require.NoError(t, err)
			return name
		}
		archived, garbage := put(), put()
		c.push("o/a", "1", &wire.Run{Object: archived, Length: 3, ObjectSize: 3})
		time.Sleep(3 * archiveEvery)
		c.storeFull.Store(true)
		c.push("o/a", "2")
		time.Sleep(6 * objectAge)
		require.NotContains(t, c.store.Names(), garbage)
		require.Contains(t, c.store.Names(), archived, "a recovery would go back to the first commit")

		c.storeFull.Store(false)
		time.Sleep(2 * objectAge)
		require.NotContains(t, c.store.Names(), archived)
	})
}

func TestABundleOutlivesCheckpointsThatTheArchiveLacks(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.report()
		newest := c.checkpointShard(c.checkpointShard(""))
		begin, builder := c.begin(admin, 0), bundle.NewBuilder(sharding.Even(1))
		builder.AddOp(&wire.Op{Blob: blob.Empty[:], Path: []byte("a")})
		data, ref := builder.Encode()
		var err error
		ref.Object, err = c.store.Put(t.Context(), begin.Cluster.Id, "bundle", begin.Head, data)
		require.NoError(t, err)
		accept := &wire.Accept{Name: "o/a", Commit: &wire.Commit{Id: "1"}, Bundles: []*wire.BundleRef{ref}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0))}
		pushed := c.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: accept}})
		_, err = c.AwaitPush(t.Context(), &wire.AwaitPushRequest{Repo: pushed.Repo, PushNumber: pushed.PushNumber})
		require.NoError(t, err)
		time.Sleep(3 * archiveEvery)

		c.storeFull.Store(true) // Only for the catalogs: the shard's checkpoints go on.
		c.checkpointShard(c.checkpointShard(newest))
		time.Sleep(6 * objectAge)
		require.Contains(t, c.store.Names(), ref.Object, "a recovery would go back to the checkpoints from before the push")

		c.storeFull.Store(false)
		time.Sleep(6 * objectAge)
		require.NotContains(t, c.store.Names(), ref.Object)
	})
}

func TestAnEmptyLogIsRefusedAndTheDiskIsLeftAlone(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.create(nil, 3)
		m := c.members[0]
		require.NoError(t, m.stop())
		config := m.server.Load().config
		config.Log = memlog.New()
		require.ErrorIs(t, New(config).Run(t.Context()), archive.ErrUsed)

		plan, err := recovery.Prepare(t.Context(), recovery.Config{Store: memstore.New(), Disks: []string{DatabaseDir(m.dir)}, Work: t.TempDir()})
		require.NoError(t, err)
		defer plan.Close()
		require.Equal(t, uint64(3), plan.Repos)
	})
}

func TestTwoRecoveriesFromOneCopyShareNoEpoch(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.create(nil, 3)
		m := c.members[0]
		require.NoError(t, m.stop())
		stores := []*memstore.Store{c.copyOfStore(), c.copyOfStore()}
		for _, store := range stores {
			used := c.head()
			plan, err := recovery.Prepare(t.Context(), recovery.Config{Store: store, Work: t.TempDir()})
			require.NoError(t, err)
			require.NoError(t, plan.Commit(t.Context()))
			plan.Close()
			c.log, c.store = memlog.New(), store
			m.start()
			time.Sleep(time.Second)
			require.Greater(t, c.begin(admin, 0).View.ContentEpoch, used)
			require.NotNil(t, m.repo("o/r2"))
			c.create(nil, 20)
			require.NoError(t, m.stop())
		}
	})
}

func TestADiskIsNotRecoveredOntoAnotherClustersStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		other := newCluster(t, 1)
		require.NoError(t, c.members[0].stop())
		require.NoError(t, other.members[0].stop())
		_, err := recovery.Prepare(t.Context(), recovery.Config{Store: other.store, Disks: []string{DatabaseDir(c.members[0].dir)}, Work: t.TempDir()})
		require.ErrorContains(t, err, "but the store holds")
	})
}
