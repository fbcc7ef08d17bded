package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// damagedCluster says that every repository needs a full push, and only records the one that comes.
type damagedCluster struct {
	*cluster
	lacksContent bool
	// afterRead runs once, after the first read of the repository.
	afterRead func()
	accept    *wire.Accept
	bundles   []*wire.BundleRef
	kept      *keptBundles
}

func (d *damagedCluster) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	resp, err := d.cluster.GetRepo(ctx, req)
	resp.NeedsFullPush, resp.KeptBundles = true, d.bundles
	if do := d.afterRead; do != nil {
		d.afterRead = nil
		do()
	}
	return resp, err
}

func (d *damagedCluster) findAnywhere(_ context.Context, _ wire.Point, ids []blob.ID) map[blob.ID]*wire.Found {
	found := map[blob.ID]*wire.Found{}
	if !d.lacksContent {
		for _, id := range ids {
			found[id] = &wire.Found{}
		}
	}
	return found
}

func (d *damagedCluster) Submit(_ context.Context, command *wire.Command) (*wire.Result, error) {
	d.accept = command.GetAccept()
	return &wire.Result{}, nil
}

func (d *damagedCluster) refill(t *testing.T) error {
	cfg := d.cfg
	cfg.Catalog, cfg.FindAnywhere = d, d.findAnywhere
	return New(cfg).refill(t.Context(), full("").Repo, cmp.Or(d.kept, newKeptBundles(cfg.Store)))
}

func (c *cluster) entriesOf(t *testing.T, commit *wire.Commit) (entries []tree.Entry) {
	for entry, err := range c.cfg.Trees.Open(commit.Tree).Scan(t.Context()) {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

func TestARefillIsTheSameCommitWithEveryKindOfFile(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("plain", "a"), inline("empty", ""), api.PushLine{Path: "link", Symlink: true}, api.PushLine{Path: "huge", Oversized: true})
	c.must(change("c1", "c2"), api.PushLine{
		PathBase64: []byte("caf\xe9"), Content: new("b"), Attributes: api.Attributes{Vendored: new(false), Test: new(true), Language: "c++"},
	})
	last := c.accepts[1].Commit

	d := &damagedCluster{cluster: c}
	require.NoError(t, d.refill(t))
	require.True(t, d.accept.Replaces)
	require.NotZero(t, d.accept.ReuseEpoch)
	require.Equal(t, last.Number, d.accept.Commit.RefillOf)
	require.Equal(t, []any{last.Id, last.Digest, last.Number}, []any{d.accept.Commit.Id, d.accept.Commit.Digest, d.accept.PushNumber})
	require.Equal(t, c.entriesOf(t, last), c.entriesOf(t, d.accept.Commit))
}

// A client's push may land after the refill, with removals and a tree that it made from the tree before.
func TestARefillKeepsEachFilesAlias(t *testing.T) {
	c := newCluster(t)
	c.spread = blob.Empty[:]
	c.must(full("c0"), inline("plain", "a"))
	for i := range 8 {
		c.must(change(fmt.Sprint("c", i), fmt.Sprint("c", i+1)), inline(fmt.Sprint("empty", i), ""))
	}
	d := &damagedCluster{cluster: c}
	require.NoError(t, d.refill(t))
	require.Equal(t, c.entriesOf(t, c.accepts[8].Commit), c.entriesOf(t, d.accept.Commit))
}

func TestARefillNeedsAllContentAndLandsOnNoLaterCommit(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("plain", "a"))
	d := &damagedCluster{cluster: c, lacksContent: true}
	require.ErrorIs(t, d.refill(t), errContentIsGone)
	require.Equal(t, 1, c.objects("bundle"))

	d.lacksContent = false
	d.afterRead = func() { c.must(full("c2"), inline("plain", "b")) }
	require.Equal(t, api.CodeBaseMismatch, outcome(d.refill(t)))
	require.Nil(t, d.accept)
}

// countedSource counts the reads of each object, and fails for one.
type countedSource struct {
	bundle.Source
	reads   map[string]int
	failing string
}

func (s *countedSource) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.reads[name]++
	if name == s.failing {
		return nil, errors.New("the store fails")
	}
	return s.Source.Get(ctx, name, offset, length)
}

func TestRefillsThatFailDoNotDownloadTheKeptBundlesAgain(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("first", "a"))
	c.must(change("c1", "c2"), inline("second", "b"))
	good, failing := c.accepts[0].Bundles[0], c.accepts[1].Bundles[0]
	store := &countedSource{Source: c.cfg.Store, reads: map[string]int{}, failing: failing.Object}
	d := &damagedCluster{cluster: c, lacksContent: true, bundles: []*wire.BundleRef{failing, good}, kept: newKeptBundles(store)}

	const rounds, repos = 3, 4
	for range rounds {
		for range repos {
			require.ErrorIs(t, d.refill(t), errContentIsGone)
		}
		d.kept.round++
	}
	require.Equal(t, map[string]int{good.Object: 1, failing.Object: rounds}, store.reads)

	store.failing = ""
	require.NoError(t, d.refill(t))
	require.Equal(t, c.entriesOf(t, c.accepts[1].Commit), c.entriesOf(t, d.accept.Commit))
}

func TestARefillFromOneBundleDownloadsItOnce(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("first", "a"))
	store := &countedSource{Source: c.cfg.Store, reads: map[string]int{}}
	d := &damagedCluster{cluster: c, lacksContent: true, bundles: c.accepts[0].Bundles, kept: newKeptBundles(store)}
	require.NoError(t, d.refill(t))
	require.Equal(t, map[string]int{d.bundles[0].Object: 1}, store.reads)
	require.Nil(t, d.kept.last.data)
}

// checkingStore withholds bundles unless they are read in ranges, as S3 does with one that has a bad bit anywhere.
type checkingStore struct{ objstore.Store }

func (s checkingStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if _, kind, _, _ := objstore.ParseName(name); kind == "bundle" && offset == 0 && length == -1 {
		return nil, frame.ErrDamaged
	}
	return s.Store.Get(ctx, name, offset, length)
}

func TestARefillOnS3UsesTheGoodSlicesOfABadBundle(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("plain", "a"))
	c.cfg.Store = checkingStore{c.cfg.Store}
	d := &damagedCluster{cluster: c, lacksContent: true, bundles: c.accepts[0].Bundles, kept: newKeptBundles(c.cfg.Store)}
	require.NoError(t, d.refill(t))
}
