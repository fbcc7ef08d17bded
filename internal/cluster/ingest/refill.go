package ingest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// A refill heals a damaged repository whose content is all on some replica, or in a bundle that shards went on without and
// that can be read again. It is the full push that a client would send, made from the stored tree. So it is refused as that would be.

const (
	// A repository is tried about every refillEvery at first, and then ever more rarely.
	refillEvery        = 5 * time.Second
	longestRefillPause = 10 * time.Minute
)

var (
	errNothingToRefill = errors.New("a full push is on its way already")
	errContentIsGone   = errors.New("some of its content is on no replica, and in no bundle that can be read")
)

// RefillDamaged tries to heal the repositories that list names, one at a time, until ctx ends.
func (in *Ingester) RefillDamaged(ctx context.Context, list func(context.Context) ([]string, error)) {
	type schedule struct{ first, next time.Time }
	tried, kept := map[string]schedule{}, newKeptBundles(in.cfg.Store)
	for wait.Sleep(ctx, refillEvery/2+rand.N(refillEvery)) {
		listCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
		names, err := list(listCtx)
		cancel()
		if err != nil {
			continue // The status and its alerts tell of a catalog that doesn't answer.
		}
		// One that was healed is remembered for a while, so that it isn't tried in a loop if its refill is lost in turn.
		maps.DeleteFunc(tried, func(_ string, due schedule) bool { return time.Since(due.next) > longestRefillPause })
		kept.round++
		for _, name := range names {
			due, known := tried[name]
			if !known {
				due.first = time.Now()
			}
			if time.Now().Before(due.next) {
				continue
			}
			if err := in.refill(ctx, name, kept); err == nil {
				slog.Info("pushed a damaged repository again, from its tree", "repo", name)
			} else if !known {
				slog.Warn("a damaged repository can't be healed from what is stored", "repo", name, "reason", err)
			}
			due.next = time.Now().Add(min(time.Since(due.first)/2, longestRefillPause))
			tried[name] = due
		}
	}
}

// refill pushes a damaged repository's acknowledged commit again.
func (in *Ingester) refill(ctx context.Context, name string, kept *keptBundles) error {
	before, err := in.getRepo(ctx, name)
	if err != nil {
		return err
	}
	last := before.Repo.GetAcknowledged()
	if !before.NeedsFullPush || last == nil {
		return errNothingToRefill
	}
	r := &refill{
		in: in, tree: in.cfg.Trees.Open(last.Tree), at: before.Point(), kept: kept, bundles: before.KeptBundles,
		lacking: map[blob.ID]tree.Entry{}, sources: map[*wire.BundleRef][]blob.ID{}, otherShards: in.newSources(before.Point()),
	}
	defer kept.dropLast()
	files, err := r.countWhole(ctx)
	if err != nil {
		return err
	}
	// With the base, it can't land on a later commit.
	header := api.PushHeader{Repo: name, Commit: last.Id, Base: &last.Id, Full: true, Files: files}
	body, into := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait() // It uses kept, as the next refill will.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer body.Close()
	write := panics.Catching(func() error { return r.writePush(ctx, into, header) })
	writing.Go(func() { into.CloseWithError(write()) })
	_, _, err = in.land(ctx, Sender{refills: true}, body, "")
	return err
}

// refill is one attempt to heal a repository.
type refill struct {
	in   *Ingester
	tree tree.Tree
	at   wire.Point
	kept *keptBundles
	// bundles are those that are kept, the likeliest first.
	bundles []*wire.BundleRef
	// lacking holds the first file of each blob that no replica has, and sources those blobs by the bundle that has them.
	lacking map[blob.ID]tree.Entry
	sources map[*wire.BundleRef][]blob.ID
	// otherShards finds the spread blobs that the push can copy.
	otherShards *sources
}

// countWhole counts the tree's files. It fails if the content of one is gone, before anything has been stored in vain.
func (r *refill) countWhole(ctx context.Context) (files int, err error) {
	var batch []tree.Entry
	for entry, err := range r.tree.Scan(ctx) {
		if err != nil {
			return 0, err
		}
		files++
		if !entry.Oversized && !sharding.IsEmptyFile(entry.Blob) {
			entry.Path = slices.Clone(entry.Path)
			batch = append(batch, entry)
		}
		if len(batch) == lookupBatch {
			if err := r.locate(ctx, batch); err != nil {
				return 0, err
			}
			batch = batch[:0]
		}
	}
	return files, r.locate(ctx, batch)
}

// locate finds the content of some files on a replica, or else in a bundle.
func (r *refill) locate(ctx context.Context, files []tree.Entry) error {
	ids := make([]blob.ID, len(files))
	for i, file := range files {
		ids[i] = file.Blob
	}
	found := r.in.cfg.FindAnywhere(ctx, r.at, ids)
	left := map[blob.ID]bool{}
	for _, file := range files {
		if _, noted := r.lacking[file.Blob]; !noted && found[file.Blob] == nil && r.otherShards.find(ctx, file.Blob) == nil {
			r.lacking[file.Blob], left[file.Blob] = file, true
		}
	}
	for _, ref := range r.bundles {
		if len(left) == 0 {
			break
		}
		for _, id := range r.kept.list(ctx, ref) {
			if left[id] {
				delete(left, id)
				r.sources[ref] = append(r.sources[ref], id)
			}
		}
	}
	if len(left) > 0 {
		return errContentIsGone
	}
	return nil
}

// readFrom passes some lacking blobs, which a bundle was found to have.
func (r *refill) readFrom(ctx context.Context, ref *wire.BundleRef, ids []blob.ID, each func(file tree.Entry, content []byte) error) error {
	left, onShard := map[blob.ID]bool{}, map[uint32]bool{}
	layout := r.at.Cluster.Slicing()
	for _, id := range ids {
		left[id] = true
		for _, shard := range layout.Lineage(layout.ShardOf(id)) { // The bundle may be from before a split.
			onShard[shard] = true
		}
	}
	data, err := r.kept.read(ctx, ref)
	if err != nil {
		r.kept.forget(ref)
		return err
	}
	for slice, damage := range bundle.Slices(data, ref, func(shard uint32) bool { return onShard[shard] }) {
		if damage != nil {
			continue
		}
		for _, stored := range slice.Blobs {
			id := blob.ID(stored.Id)
			if !left[id] || stored.Decoded != nil {
				continue
			}
			delete(left, id)
			if err := each(r.lacking[id], stored.Content); err != nil {
				return err
			}
		}
	}
	if len(left) > 0 {
		r.kept.forget(ref)
		return errContentIsGone
	}
	return nil
}

// writePush sends the lacking content first, so that all other files can be named by their ids.
func (r *refill) writePush(ctx context.Context, into io.Writer, header api.PushHeader) error {
	out := bufio.NewWriter(into)
	write := func(line any) error { return errors.Join(json.MarshalWrite(out, line), out.WriteByte('\n')) }
	if err := write(header); err != nil {
		return err
	}
	for ref, ids := range r.sources {
		err := r.readFrom(ctx, ref, ids, func(file tree.Entry, content []byte) error {
			return write(api.PushLine{PathBase64: file.Path, Attributes: file.Attributes.Unpack(), Date: file.Date.Time(), ContentBase64: content})
		})
		if err != nil {
			return err
		}
	}
	for entry, err := range r.tree.Scan(ctx) {
		if err != nil {
			return err
		}
		line := api.PushLine{PathBase64: entry.Path, Attributes: entry.Attributes.Unpack(), Date: entry.Date.Time()}
		switch {
		case bytes.Equal(r.lacking[entry.Blob].Path, entry.Path):
			continue
		case entry.Oversized:
			line.Oversized = true
		case sharding.IsEmptyFile(entry.Blob):
			line.Content = new("")
		default:
			line.Blob = entry.Blob.String()
		}
		if err := write(line); err != nil {
			return err
		}
	}
	return out.Flush()
}

// anyReplica finds a blob wherever it is left. A replica that has it only in a folder that was set aside takes
// it from there, and one that lacks it borrows it from its twin.
type anyReplica func(context.Context, wire.Point, []blob.ID) map[blob.ID]*wire.Found

// Lookup implements Blobs.
func (find anyReplica) Lookup(ctx context.Context, at wire.Point, ids []blob.ID, _ bool) (found map[blob.ID]*wire.Found, complete bool) {
	return find(ctx, at, ids), false
}
