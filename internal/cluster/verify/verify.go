// Package verify compares every repository's stored tree with what the shards
// hold, at one pinned snapshot. Each side sums a hash of every location, so
// the comparison moves a few bytes for each repository and shard.
package verify

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// pageRepos keeps the digests of one page, at most one for each repository and shard, to tens of megabytes.
	pageRepos = 500
	// treesAtOnce leaves most of a small store's requests to pushes.
	treesAtOnce = 8
	// stepTimeout bounds each call to the catalog or the shards.
	stepTimeout = time.Minute
	// partTime is how long a part goes on, and so how often its caller can show progress.
	partTime = 5 * time.Second
	// longestOutage is how long one tree may go unread before the run fails, and retryPause spaces out the tries.
	longestOutage = 10 * time.Minute
	retryPause    = time.Second
)

// Catalog is the part of catalogclient.Client that Run uses.
type Catalog interface {
	Begin(context.Context, *wire.BeginRequest) (*wire.BeginResponse, error)
	ListRepos(context.Context, *wire.ListReposRequest) (*wire.ListReposResponse, error)
	HoldPin(context.Context, *wire.PinRequest) error
	RepairTree(context.Context, *wire.RepairTreeRequest) (*wire.Commit, error)
}

// Shards is the part of searcher.Searcher that Run uses.
type Shards interface {
	Digest(ctx context.Context, at wire.Point, first, last uint32) (*wire.DigestResponse, error)
}

// total is what one side holds of one repository.
type total struct{ files, sum uint64 }

// treeSum is what a stored tree holds, unless it is bad.
type treeSum struct {
	total
	bad bool
}

type run struct {
	catalog Catalog
	shards  Shards
	trees   *tree.Store
	at      wire.Point

	missing roaring.Bitmap
	report  api.VerifyReport
}

// Run compares all repositories, or the next part of them. Files on a shard that doesn't answer are left
// out on both sides, and the shard is counted as missing. A repository that is damaged
// or has a bad tree is reported and not compared, and the repair of such a tree is begun.
func Run(ctx context.Context, catalog Catalog, shards Shards, trees *tree.Store, req api.VerifyRequest) (*api.VerifyReport, error) {
	from, err := parseCursor(req.Cursor)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx) // The pin lasts some seconds longer, until the next part renews it.
	defer cancel()
	begun, err := catalog.Begin(ctx, &wire.BeginRequest{
		Credentials: &wire.Credentials{Admin: true}, Snapshot: from.epoch, BeforeRefilings: true, OnlyDeletions: true,
	})
	if err == nil && from.snapshot != "" {
		err = searcher.CheckSnapshot(from.snapshot, begun.Snapshot())
	}
	if api.HasCode(err, api.CodeSnapshotExpired) {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Verify again, and ask for each part as soon as the last has come.", "the snapshot of the first part is no longer kept")
	}
	if err != nil {
		return nil, err
	}
	r := &run{catalog: catalog, shards: shards, trees: trees, at: begun.Snapshot()}
	if err := catalog.HoldPin(ctx, &wire.PinRequest{Snapshot: r.at.Epoch, Objects: r.at.Epoch}); err != nil {
		return nil, err
	}
	after, began := from.after, time.Now()
	for after < math.MaxUint32 && len(r.report.Mismatches)+len(r.report.BadTrees) < api.MaxMismatches {
		after, err = r.page(ctx, after)
		if err != nil {
			return nil, err
		}
		if req.InParts && after < math.MaxUint32 && time.Since(began) >= partTime {
			r.report.Cursor = fmt.Sprintf("%d.%s", after, searcher.FormatSnapshot(r.at))
			break
		}
	}
	r.report.Snapshot = searcher.FormatSnapshot(r.at)
	r.report.Shards = api.Shards{Total: r.at.Cluster.Serving().Len(), Missing: int(r.missing.GetCardinality())}
	return &r.report, nil
}

// cursor is where a part begins. Its text is "AFTER.SNAPSHOT". The zero cursor is the first part's.
type cursor struct {
	after    uint32
	snapshot string
	epoch    uint64
}

func parseCursor(text string) (cursor, error) {
	if text == "" {
		return cursor{}, nil
	}
	id, snapshot, _ := strings.Cut(text, ".")
	after, badID := strconv.ParseUint(id, 10, 32)
	epoch, badSnapshot := searcher.ParseSnapshot(snapshot)
	if badID != nil || badSnapshot != nil {
		return cursor{}, api.Errorf(api.CodeInvalidRequest, "Leave it out for the first part.", "the cursor is not that of an earlier part")
	}
	return cursor{uint32(after), snapshot, epoch}, nil
}

// page compares the ids that follow after, whether a repository has them or not, and returns the last.
func (r *run) page(ctx context.Context, after uint32) (last uint32, err error) {
	step, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	list, err := r.catalog.ListRepos(step, &wire.ListReposRequest{Snapshot: r.at.Epoch, After: after, Limit: pageRepos})
	if err != nil {
		return 0, err
	}
	last = math.MaxUint32
	if len(list.Repos) > 0 {
		last = list.Repos[len(list.Repos)-1].Id
	}
	digest, err := r.shards.Digest(step, r.at, after+1, last)
	if err != nil {
		return 0, err
	}
	silent := roaring.AndNot(roaring.BitmapOf(r.at.Cluster.Serving().List()...), roaring.BitmapOf(digest.Answered...))
	r.missing.Or(silent)
	stored, err := r.sumTrees(ctx, list.Repos, silent)
	if err != nil {
		return 0, err
	}
	r.compare(ctx, list, stored, digest.Digests)
	return last, nil
}

func (r *run) sumTrees(ctx context.Context, repos []*wire.Repo, silent *roaring.Bitmap) ([]treeSum, error) {
	var runs []*wire.Run
	for _, repo := range repos {
		runs = append(runs, repo.Indexed.GetTree()...)
	}
	trees := r.trees.ReadTogether(ctx, runs, treesAtOnce)
	totals := make([]treeSum, len(repos))
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(treesAtOnce)
	for i, repo := range repos {
		scans.Go(func() (err error) {
			for giveUp := time.Now().Add(longestOutage); ; {
				totals[i], err = r.sumTree(ctx, trees, repo, silent)
				if err == nil || time.Now().After(giveUp) || !wait.Sleep(ctx, retryPause) {
					return err
				}
			}
		})
	}
	return totals, scans.Wait()
}

func (r *run) sumTree(ctx context.Context, trees *tree.Store, repo *wire.Repo, silent *roaring.Bitmap) (sum treeSum, _ error) {
	for file, err := range trees.Open(repo.Indexed.GetTree()).Scan(ctx) {
		if objstore.IsDamage(err) {
			return treeSum{bad: true}, nil
		}
		if err != nil {
			return sum, api.Errorf(api.CodeUnavailable, "Check the object store, and verify again.", "the tree of %s can't be read: %v", repo.Name, err)
		}
		if !silent.Contains(r.at.Cluster.Serving().ShardOf(file.Blob)) {
			sum.files++
			sum.sum += blob.LocationHash(file.Blob, file.Path)
		}
	}
	return sum, nil
}

func (r *run) compare(ctx context.Context, list *wire.ListReposResponse, stored []treeSum, digests []*wire.RepoDigest) {
	indexed := map[uint32]total{}
	for _, d := range digests {
		indexed[d.Repo] = total{indexed[d.Repo].files + d.Files, indexed[d.Repo].sum + d.Sum}
	}
	for i, repo := range list.Repos {
		switch {
		case slices.Contains(list.Damaged, repo.Id):
			if len(r.report.Damaged) < api.MaxDamaged {
				r.report.Damaged = append(r.report.Damaged, repo.Name)
			}
		case stored[i].bad:
			r.report.BadTrees = append(r.report.BadTrees, repo.Name)
			_, _ = r.catalog.RepairTree(ctx, &wire.RepairTreeRequest{Repo: repo.Id, InBackground: true}) // If this fails, the scrub asks again.
		default:
			r.report.Repos++
			r.report.Files += int64(stored[i].files)
			r.note(repo.Name, repo.Indexed.GetId(), stored[i].total, indexed[repo.Id])
		}
		delete(indexed, repo.Id)
	}
	for _, id := range slices.Sorted(maps.Keys(indexed)) {
		r.note(fmt.Sprintf("(no repository, id %d)", id), "", total{}, indexed[id])
	}
}

func (r *run) note(name, commit string, stored, indexed total) {
	if stored != indexed {
		r.report.Mismatches = append(r.report.Mismatches,
			api.Mismatch{Repo: name, Commit: commit, StoredFiles: int64(stored.files), IndexedFiles: int64(indexed.files)})
	}
}
