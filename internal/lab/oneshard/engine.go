package oneshard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// replicaCache is about what a replica of 3.5 GB caches. It decides what a scan is charged for reading.
const replicaCache = 1850 << 20

// Engine searches the folders of some replicas in one scan, within this process, with no network and no queue.
type Engine struct {
	shards []*shard.Shard
	// links has a copy of each folder, since opening one may change it.
	links string
	// lists has each user's reader lists.
	lists map[string]*roaring.Bitmap
	// recorded has what Learn found, by a query's key.
	recorded map[string]recorded
	// Hits, unless it is 0, is how many to ask for, all with their lines, as a cluster of a few dozen shards does.
	Hits uint32
	// members counts the users among whom the private files are dealt.
	members uint32
}

// OpenEngine opens the folders of replicas that Host.Load has filled, through hard links beside the first. Close removes those.
func OpenEngine(folders ...string) (_ *Engine, err error) {
	for _, folder := range folders {
		if _, err := shard.Inspect(folder); err != nil {
			return nil, fmt.Errorf("%s is no replica's folder: %w", folder, err)
		}
	}
	e := &Engine{lists: map[string]*roaring.Bitmap{}, recorded: map[string]recorded{}}
	e.links, err = os.MkdirTemp(filepath.Dir(filepath.Clean(folders[0])), "engine-")
	if err != nil {
		return nil, err
	}
	for i, folder := range folders {
		if err := e.open(folder, filepath.Join(e.links, strconv.Itoa(i))); err != nil {
			return nil, errors.Join(err, e.Close())
		}
	}
	return e, nil
}

func (e *Engine) open(folder, links string) error {
	files, err := os.ReadDir(folder)
	if err != nil {
		return err
	}
	if err := os.Mkdir(links, 0o700); err != nil {
		return err
	}
	for _, file := range files {
		if err := os.Link(filepath.Join(folder, file.Name()), filepath.Join(links, file.Name())); err != nil {
			return err
		}
	}
	opened, err := shard.Open(links, access.NewTable())
	if err != nil {
		return err
	}
	e.shards = append(e.shards, opened)
	if opened.Stats().Unsearchable {
		return fmt.Errorf("%s must be indexed again before it can be searched", folder)
	}
	return nil
}

// DealLists gives users the shares of the small private repositories that a Host does. Only a catalog knows which those were.
func (e *Engine) DealLists() error {
	files := map[uint32]int{}
	for _, opened := range e.shards {
		if err := countByList(opened, files); err != nil {
			return err
		}
	}
	grant := func(user string, list uint32) {
		if e.lists[user] == nil {
			e.lists[user] = roaring.New()
		}
		e.lists[user].Add(list)
	}
	maps.DeleteFunc(files, func(_ uint32, count int) bool { return count > 2*privateFiles }) // A rewritten file counts twice.
	total := 0
	for _, count := range files {
		total += count
	}
	e.members = uint32(max(members, total/memberFiles))
	for list := range files {
		grant(memberNumbered(uint64(list%e.members)), list)
		if list%(largeShare*e.members/members) == 0 {
			grant(LargeReader, list)
		}
	}
	return nil
}

// countByList adds a replica's private locations to the count of each reader list.
func countByList(replica *shard.Shard, files map[uint32]int) error {
	snapshot, err := replica.Snapshot(new(wire.View))
	if err != nil {
		return err
	}
	defer snapshot.Release()
	for _, run := range snapshot.Stack {
		for position := range run.Lists.Range(locations.ByReaders, 1, access.MaxID).All() {
			files[run.At(position).Word().List()]++
		}
	}
	return nil
}

// Spread gives members' queries to all the replica's members, of whom one with millions of private files has far more than Draw knows.
func (e *Engine) Spread(list []Query) {
	for i := range list {
		if e.members > members && list[i].User != LargeReader {
			list[i].User = memberNumbered(xxhash.Sum64String(list[i].key()) % uint64(e.members))
		}
	}
}

// Close frees the replicas.
func (e *Engine) Close() (err error) {
	for _, opened := range e.shards {
		err = errors.Join(err, opened.Close())
	}
	return errors.Join(err, os.RemoveAll(e.links))
}

// MergeRuns merges all of the first replica's runs of locations into one, as a sweep does, and throws the result away.
func (e *Engine) MergeRuns(ctx context.Context) error {
	snapshot, err := e.shards[0].Snapshot(new(wire.View))
	if err != nil {
		return err
	}
	defer snapshot.Release()
	return locations.Guard(func() error {
		merged, err := locations.Merge(ctx, disk.Local().Path(e.links).Join("merged"), snapshot.Stack, e.shards[0].Position().Epoch, true)
		if err == nil {
			merged.Release()
		}
		return err
	})
}

// Stats describes each replica.
func (e *Engine) Stats() (each []shard.Stats) {
	for _, opened := range e.shards {
		each = append(each, opened.Stats())
	}
	return each
}

func (e *Engine) request(q Query) (*wire.SearchRequest, scan.Run) {
	epoch := e.shards[0].Position().Epoch
	for _, opened := range e.shards {
		epoch = min(epoch, opened.Position().Epoch)
	}
	view := &wire.View{Query: q.String(), ContentEpoch: epoch, AccessEpoch: epoch, Format: release.Format}
	req, run := firstRound(view, len(e.shards)), scan.Run{Reader: access.Reader{Lists: e.lists[q.User]}, MemoryPerShard: replicaCache}
	if known, ok := e.recorded[q.key()]; ok {
		view.Names, run.Reader = known.names, known.reader
	}
	if e.Hits > 0 {
		req.Limit, req.Inline, req.OfShards = e.Hits, e.Hits, 0
	}
	return req, run
}

// Reference is what a query finds when no budget stops it. Every build must give the same, for the same folder.
type Reference struct {
	// Query is quoted, and names the user too.
	Query string
	// Digest covers the first hits in their order, with their locations and lines, and for some queries an exact count.
	Digest uint64
	// CutOff is what a sample would give if its shards were like these. It needs a hit.
	CutOff []byte
}

// IsFor reports whether the reference is a query's.
func (r Reference) IsFor(q Query) bool { return r.Query == strconv.Quote(q.key()) }

// References returns one for each query.
func (e *Engine) References(ctx context.Context, list []Query) ([]Reference, error) {
	const hits, countEvery = 10, 50
	all := make([]Reference, len(list))
	for i, q := range list {
		req, run := e.request(q)
		quota := int(req.Limit)
		req.Limit, req.Inline, req.BudgetUs = hits, hits, 0
		found, err := scan.Search(ctx, e.shards, req, run)
		if err != nil {
			return nil, fmt.Errorf("searching for %q: %w", q, err)
		}
		digest := xxhash.New()
		for _, hit := range found.Hits {
			fmt.Fprintf(digest, "%v %v %v %v\n", hit.Key, hit.File.GetLines(), hit.File.GetMoreLines(), hit.File.GetMoreLocations())
			for _, at := range hit.File.GetLocations() {
				fmt.Fprintf(digest, "%v %v %v\n", at.Repo, at.Path, at.Language)
			}
		}
		if i%countEvery == 0 {
			counted, err := scan.Count(ctx, e.shards, &wire.CountRequest{View: req.View, Rate: 1}, 0, run)
			if err != nil {
				return nil, fmt.Errorf("counting %q: %w", q, err)
			}
			for _, count := range counted.Counts {
				fmt.Fprintln(digest, count.Files)
			}
		}
		all[i] = Reference{Query: strconv.Quote(q.key()), Digest: digest.Sum64()}
		if len(q.Terms) > 0 || q.View != nil && !q.IsScoped {
			all[i].CutOff = cutOff(found.Hits[:min(quota, len(found.Hits))], len(e.shards))
		}
	}
	return all, nil
}
