package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const testShards, testEpoch = 4, 7

// cluster has repositories with the even ids, over several pages, each with two files.
type cluster struct {
	objects   *unsteadyStore
	trees     *tree.Store
	repos     []*wire.Repo
	locations []location
	answering []uint32
	pinned    uint64
	repairs   []uint32
	// entriesSince is how far the log has moved on from testEpoch.
	entriesSince uint64
}

type location struct {
	repo uint32
	tree.Entry
}

func newCluster(t *testing.T) *cluster {
	objects := &unsteadyStore{Store: memstore.New()}
	c := &cluster{objects: objects, trees: tree.NewStore(objects, 1<<20), answering: []uint32{0, 1, 2, 3}}
	for id := uint32(2); id <= 2*(2*pageRepos+1); id += 2 {
		var changes tree.Changes
		for _, path := range []string{"a", "b"} {
			content, _ := blob.Hash(fmt.Append(nil, id, path))
			entry := tree.Entry{Path: []byte(path), Blob: content}
			require.NoError(t, changes.Add(entry))
			c.locations = append(c.locations, location{id, entry})
		}
		commit := &wire.Commit{Id: "c"}
		_, err := c.trees.Open(nil).Apply(t.Context(), &changes, func(run *tree.Encoded) (err error) {
			commit.Tree, err = c.trees.Write(t.Context(), "c", 1, []*tree.Encoded{run})
			return err
		})
		require.NoError(t, err)
		c.repos = append(c.repos, &wire.Repo{Id: id, Name: fmt.Sprint("o/", id), Indexed: commit})
	}
	return c
}

func (c *cluster) Begin(_ context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	visible := testEpoch + c.entriesSince
	view := &wire.View{ContentEpoch: cmp.Or(req.Snapshot, visible), AccessEpoch: visible}
	return &wire.BeginResponse{Cluster: &wire.Cluster{Id: "c", Shards: testShards}, View: view}, nil
}

func (c *cluster) HoldPin(_ context.Context, pin *wire.PinRequest) error {
	c.pinned = pin.Snapshot
	return nil
}

func (c *cluster) ListRepos(_ context.Context, req *wire.ListReposRequest) (*wire.ListReposResponse, error) {
	if req.Snapshot != c.pinned {
		return nil, fmt.Errorf("snapshot %d isn't pinned", req.Snapshot)
	}
	rest := c.repos[req.After/2:]
	return &wire.ListReposResponse{Repos: rest[:min(len(rest), int(req.Limit))]}, nil
}

func (c *cluster) Digest(_ context.Context, at wire.Point, first, last uint32) (*wire.DigestResponse, error) {
	answer := &wire.DigestResponse{Answered: c.answering}
	for _, l := range c.locations {
		if shard := l.Blob.Shard(testShards); at.Epoch == c.pinned && first <= l.repo && l.repo <= last && slices.Contains(c.answering, shard) {
			answer.Digests = append(answer.Digests, &wire.RepoDigest{Shard: shard, Repo: l.repo, Files: 1, Sum: blob.LocationHash(l.Blob, l.Path)})
		}
	}
	return answer, nil
}

func TestFindsEachKindOfDifference(t *testing.T) {
	c := newCluster(t)
	report, err := Run(t.Context(), c, c, c.trees, api.VerifyRequest{})
	require.NoError(t, err)
	require.Equal(t, &api.VerifyReport{Snapshot: "c-7-0000000000000000", Repos: 1001, Files: 2002, Shards: api.Shards{Total: testShards}}, report)

	stray := tree.Entry{Path: []byte("stray")}
	c.locations[2000].Path = []byte("moved")
	c.locations = append(c.locations[1:], location{1000, stray}, location{1001, stray}, location{9999, stray})
	report, err = Run(t.Context(), c, c, c.trees, api.VerifyRequest{})
	require.NoError(t, err)
	require.ElementsMatch(t, []api.Mismatch{
		{Repo: "o/2", Commit: "c", StoredFiles: 2, IndexedFiles: 1},
		{Repo: "o/1000", Commit: "c", StoredFiles: 2, IndexedFiles: 3},
		{Repo: "o/2002", Commit: "c", StoredFiles: 2, IndexedFiles: 2},
		{Repo: "(no repository, id 1001)", IndexedFiles: 1},
		{Repo: "(no repository, id 9999)", IndexedFiles: 1},
	}, report.Mismatches)
}

func TestMissingShardIsCountedAndIsNoMismatch(t *testing.T) {
	c := newCluster(t)
	c.answering = []uint32{0, 2, 3}
	report, err := Run(t.Context(), c, c, c.trees, api.VerifyRequest{})
	require.NoError(t, err)
	require.Equal(t, 1, report.Shards.Missing)
	require.Empty(t, report.Mismatches)
	require.InDelta(t, 1500, report.Files, 100)
}

func (c *cluster) RepairTree(_ context.Context, req *wire.RepairTreeRequest) (*wire.Commit, error) {
	c.repairs = append(c.repairs, req.Repo)
	return &wire.Commit{}, nil
}

func TestBadTreeIsReportedAndTheRestAreCompared(t *testing.T) {
	c := newCluster(t)
	c.repos[3].Indexed.Tree[0].Object = "lost"
	report, err := Run(t.Context(), c, c, c.trees, api.VerifyRequest{})
	require.NoError(t, err)
	require.Equal(t, &api.VerifyReport{Snapshot: "c-7-0000000000000000", Repos: 1000, Files: 2000, Shards: api.Shards{Total: testShards}, BadTrees: []string{"o/8"}}, report)
	require.Equal(t, []uint32{8}, c.repairs)
}

func TestATreeThatOnlyTheCacheHoldsIsBad(t *testing.T) {
	c := newCluster(t)
	require.NoError(t, c.objects.Delete(t.Context(), c.repos[3].Indexed.Tree[0].Object))
	report, err := Run(t.Context(), c, c, c.trees, api.VerifyRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"o/8"}, report.BadTrees)
}

// unsteadyStore takes a while for each read, and fails them until a time.
type unsteadyStore struct {
	objstore.Store
	delay     time.Duration
	downUntil time.Time
}

func (s *unsteadyStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	time.Sleep(s.delay)
	if time.Now().Before(s.downUntil) {
		return nil, errors.New("the store is down")
	}
	return s.Store.Get(ctx, name, offset, length)
}

func TestARunOutlastsAnOutageOfTheStoreButNotItsLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.objects.downUntil = time.Now().Add(5 * time.Minute)
		report, err := Run(t.Context(), c, c, c.trees, api.VerifyRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 1001, report.Repos)

		c.objects.downUntil = time.Now().Add(time.Hour)
		_, err = Run(t.Context(), c, c, c.trees, api.VerifyRequest{})
		require.ErrorContains(t, err, "can't be read")
	})
}

func TestPartsCoverEachRepositoryOnceAtOneSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.objects.delay = 100 * time.Millisecond
		var sizes []int64
		for req := (api.VerifyRequest{InParts: true}); len(sizes) == 0 || req.Cursor != ""; {
			part, err := Run(t.Context(), c, c, c.trees, req)
			require.NoError(t, err)
			require.Empty(t, part.Mismatches)
			require.Equal(t, "c-7-0000000000000000", part.Snapshot)
			c.entriesSince++
			sizes, req.Cursor = append(sizes, part.Repos), part.Cursor
		}
		require.Equal(t, []int64{pageRepos, pageRepos, 1}, sizes)
	})
}

func TestACursorOfNoPartIsRefused(t *testing.T) {
	c := newCluster(t)
	for cursor, code := range map[string]string{
		"1000": api.CodeInvalidRequest, "x.c-7-0000000000000000": api.CodeInvalidRequest, "1000.c-7-00000000000000ff": api.CodeSnapshotExpired,
	} {
		_, err := Run(t.Context(), c, c, c.trees, api.VerifyRequest{InParts: true, Cursor: cursor})
		require.True(t, api.HasCode(err, code), "%s: %v", cursor, err)
	}
}
