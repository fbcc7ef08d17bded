package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// lookupBatch makes a request to shards of about 400 KB.
const lookupBatch = 16 << 10

// storedPoll spaces a push's questions about content that the store may lack. A checkpoint takes a second or more.
const storedPoll = 500 * time.Millisecond

// references checks that each blob that a push only names has content somewhere.
type references struct {
	blobs Blobs
	at    wire.Point
	// Without mayLookUp, every blob that the push doesn't itself hold is missing. See Owners.
	mayLookUp bool
	// Without mayWait, so is one that the store may lack, since sending its content is quicker.
	mayWait bool
	// lossesShow says that the repository is damaged and has no push pending. So a blob of its tree that a shard lacks is lost, and is asked for.
	lossesShow bool

	// known holds the blobs that the push has met.
	known map[blob.ID]bool
	queue []named
	// awaitsSpread says that the queue has an alias of a spread blob.
	awaitsSpread bool
	// toCopy holds the aliases whose shards lack content that sources has found.
	toCopy  map[blob.ID]bool
	sources *sources
	missing []string
	// unstored holds those that are searchable, and that the store may lack just after a loss.
	unstored []named
	// reuseEpoch is at's once the push depends on what a shard had then.
	reuseEpoch uint64
}

// named is a blob to look up.
type named struct {
	id blob.ID
	// atPath says that the push changes only its file's attributes. A repository's pushes are published in order, so the
	// old location is live until the new one is born, and the blob is there though no shard can say so yet.
	// It is still looked up, so that the push waits if the store may lack it.
	atPath bool
}

func (in *Ingester) newReferences(sender Sender, at wire.Point) *references {
	var blobs Blobs = in.lookups
	if sender.refills {
		blobs = anyReplica(in.cfg.FindAnywhere)
	}
	return &references{
		blobs: blobs, mayLookUp: sender.Owners == nil, mayWait: true, at: at, known: map[blob.ID]bool{},
		sources: in.newSources(at), toCopy: map[blob.ID]bool{},
	}
}

// note takes a file that the push puts in its tree. A repeat stores nothing, so it needs no content.
//
// Without mayLookUp, nothing here may depend on what is stored, or a refusal would tell a right guess from a wrong one.
func (r *references) note(ctx context.Context, f file, repeat bool) {
	switch {
	case f.Oversized: // Its id stands for no content, so no other path may name it.
	case f.onlyDate: // Its content stays where it is, and its sender may not know what that is.
	case f.isGiven: // The spreader has put it where its content is.
	case !f.reference:
		r.known[f.Blob] = true
	case r.mayLookUp && (f.unchanged || repeat):
		// The location that this push leaves alone outlives its publication, since only a later push can remove it.
		r.known[f.Blob] = true
	default:
		r.need(ctx, named{id: f.Blob, atPath: f.sameBlob && r.mayLookUp})
	}
}

// need notes a blob that must be known by now, at its path or searchable.
func (r *references) need(ctx context.Context, n named) {
	if r.known[n.id] {
		return
	}
	r.known[n.id] = true
	r.queue = append(r.queue, n)
	if _, isSpread := r.at.Spread.Find(n.id); isSpread {
		r.awaitsSpread = true
	}
	if len(r.queue) == lookupBatch {
		r.lookUp(ctx)
	}
}

// lookUp empties the queue. A silent shard's blobs are missing: uploading is always safe.
func (r *references) lookUp(ctx context.Context) {
	if len(r.queue) == 0 {
		return
	}
	var found map[blob.ID]*wire.Found
	allAnswered := false
	if r.mayLookUp {
		ids := make([]blob.ID, len(r.queue))
		for i, n := range r.queue {
			ids[i] = n.id
		}
		found, allAnswered = r.blobs.Lookup(ctx, r.at, ids, false)
	}
	for _, n := range r.queue {
		blob, ok := found[n.id]
		r.reuseEpoch = r.at.Epoch
		isLost := r.lossesShow && allAnswered
		switch {
		case !ok && r.awaitsSpread && r.mayLookUp && r.sources.find(ctx, n.id) != nil:
			r.toCopy[n.id] = true
		case !ok && (!n.atPath || isLost), blob.GetUnstored() && !r.mayWait:
			r.noteMissing(n.id)
		case blob.GetUnstored():
			r.unstored = append(r.unstored, n)
		}
	}
	r.queue, r.awaitsSpread = nil, false
}

// noteMissing lists a blob once, by the id that the client knows.
func (r *references) noteMissing(stored blob.ID) {
	id, isSpread := r.at.Spread.Find(stored)
	if !isSpread || !slices.Contains(r.missing, id.String()) {
		r.missing = append(r.missing, id.String())
	}
}

// finish looks up the rest, and waits for the shards to store what the push names. A push that is to be refused anyway doesn't wait.
func (r *references) finish(ctx context.Context) error {
	r.lookUp(ctx)
	for began := time.Now(); len(r.unstored) > 0 && len(r.missing) == 0; {
		if time.Since(began) >= limits.PushQueueTime || !wait.Sleep(ctx, storedPoll) {
			return api.Errorf(api.CodeRateLimited, "Nothing has changed. Send the push again shortly, or with the content that blobs/missing lists.",
				"shards are still repairing the store's copy of content that the push names")
		}
		r.askAgain(ctx)
	}
	return nil
}

// askAgain goes through the unstored blobs until it meets one that still is, since a whole shard's are stored at once.
func (r *references) askAgain(ctx context.Context) {
	for len(r.unstored) > 0 {
		rest := max(0, len(r.unstored)-lookupBatch)
		r.queue, r.unstored = slices.Clone(r.unstored[rest:]), r.unstored[:rest]
		r.lookUp(ctx)
		if len(r.unstored) > rest {
			return
		}
	}
}

// refusal returns nil unless a blob was found missing.
func (r *references) refusal() error {
	if len(r.missing) == 0 {
		return nil
	}
	return errMissingBlobs(r.missing)
}

func errMissingBlobs(blobs []string) error {
	refusal := api.Errorf(api.CodeMissingBlobs, "Send the push again, with the content of the listed blobs.",
		"%d blobs are neither searchable nor given earlier in this push", len(blobs))
	refusal.Blobs = slices.Clip(blobs)
	return refusal
}

// Missing returns those of ids whose content a push must carry, each once, in their order. No push may name an alias, so those are among them.
func (in *Ingester) Missing(ctx context.Context, owners Owners, ids []blob.ID) ([]string, error) {
	beginCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	now, err := in.cfg.Catalog.Begin(beginCtx, &wire.BeginRequest{Credentials: admin})
	if err != nil {
		return nil, err
	}
	r := in.newReferences(Sender{Owners: owners}, now.Snapshot())
	r.mayWait = false
	for _, id := range ids {
		if isAlias := r.at.Spread.Blob(id) != id; isAlias && !r.known[id] {
			r.lookUp(ctx) // That keeps the order.
			r.known[id], r.missing = true, append(r.missing, id.String())
		}
		r.need(ctx, named{id: id})
	}
	r.lookUp(ctx)
	return r.missing, ctx.Err()
}
