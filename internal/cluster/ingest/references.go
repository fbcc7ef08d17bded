package ingest

import (
	"context"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// lookupBatch makes a request to shards of about 400 KB.
const lookupBatch = 16 << 10

// references checks that each blob that a push only names has content somewhere.
type references struct {
	blobs Blobs
	at    wire.Point
	// Without mayLookUp, every blob that the push doesn't itself hold is missing. See Owners.
	mayLookUp bool

	// known holds the blobs that need no lookup, or no second one.
	known   map[blob.ID]struct{}
	queue   []blob.ID
	missing []string
	// reuseEpoch is at's once the push depends on what a shard had then.
	reuseEpoch uint64
}

func (in *Ingester) newReferences(sender Sender, at wire.Point) *references {
	blobs := in.cfg.Blobs
	if sender.refills {
		blobs = anyReplica(in.cfg.FindAnywhere)
	}
	return &references{blobs: blobs, mayLookUp: sender.Owners == nil, at: at, known: map[blob.ID]struct{}{}}
}

// note takes a file that the push puts in its tree. A repeat stores nothing, so it needs no content.
//
// Without mayLookUp, nothing here may depend on what is stored, or a refusal would tell a right guess from a wrong one.
func (r *references) note(ctx context.Context, f file, repeat bool) {
	switch {
	case f.Oversized: // Its id stands for no content, so no other path may name it.
	case !f.reference, r.mayLookUp && (f.unchanged || repeat):
		r.have(f.Blob)
	default:
		r.need(ctx, f.Blob)
	}
}

// have notes a blob whose content is in a bundle, or at a path that this push
// leaves alone. That location outlives the push's publication, since only a
// later push can remove it, so the blob can't be collected in between.
func (r *references) have(id blob.ID) { r.known[id] = struct{}{} }

// need notes a blob that must be known by now or searchable.
func (r *references) need(ctx context.Context, id blob.ID) {
	if _, ok := r.known[id]; ok {
		return
	}
	r.have(id)
	r.queue = append(r.queue, id)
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
	if r.mayLookUp {
		found, _ = r.blobs.Lookup(ctx, r.at, r.queue, false)
	}
	for _, id := range r.queue {
		if _, ok := found[id]; !ok {
			r.missing = append(r.missing, id.String())
		}
	}
	r.queue, r.reuseEpoch = nil, r.at.Epoch
}

// refusal returns nil unless a blob was found missing.
func (r *references) refusal() error {
	if len(r.missing) == 0 {
		return nil
	}
	refusal := api.Errorf(api.CodeMissingBlobs, "Send the push again, with the content of the listed blobs.",
		"%d blobs are neither searchable nor given earlier in this push", len(r.missing))
	refusal.Blobs = slices.Clip(r.missing)
	return refusal
}

// Missing returns those of ids whose content a push must carry, each once, in their order.
func (in *Ingester) Missing(ctx context.Context, owners Owners, ids []blob.ID) ([]string, error) {
	beginCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	now, err := in.cfg.Catalog.Begin(beginCtx, &wire.BeginRequest{Credentials: admin})
	if err != nil {
		return nil, err
	}
	r := in.newReferences(Sender{Owners: owners}, now.Snapshot())
	for _, id := range ids {
		r.need(ctx, id)
	}
	r.lookUp(ctx)
	return r.missing, ctx.Err()
}
