package ingest

import (
	"context"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// maxRepairWait is how long a push waits for its repository's tree to be rebuilt. The rebuild goes on without it.
const maxRepairWait = 3 * time.Second

// replaceAll makes a full push one that trusts nothing stored: it adds every file, and
// shards first drop all that they have of the repository.
func (p *push) replaceAll() {
	p.replaces, p.repeat = true, false
	p.old = newOldTree(p.in.cfg.Trees.Open(nil), p.before.Spread, true, p.header.Files)
}

// prepareOld prepares the stored tree. If that is damaged, it is rebuilt from the
// shards. If they are down too, only a full push can go on.
func (p *push) prepareOld(ctx context.Context) error {
	if err := p.prepareReplaced(ctx); err != nil {
		return err
	}
	damage := p.old.prepare(ctx)
	if !p.isTreesFault(ctx, damage) {
		return damage
	}
	rebuilt, err := p.repairTree(ctx, &wire.RepairTreeRequest{})
	switch {
	case err == nil && rebuilt.Number == p.last.Number:
		p.last = rebuilt
		p.old = newOldTree(p.in.cfg.Trees.Open(rebuilt.Tree), p.before.Spread, p.header.Full, p.header.Files)
	case p.header.Full:
		p.replaceAll()
	case api.HasCode(err, api.CodeBaseMismatch):
		return err
	default:
		return damage
	}
	return p.old.prepare(ctx)
}

// isTreesFault reports whether an error says that the stored tree is damaged, or can't be read from a store that works.
func (p *push) isTreesFault(ctx context.Context, err error) bool {
	return archive.IsObjectsFault(ctx, p.in.cfg.Store, p.before.StoreMarker, err)
}

func (p *push) repairTree(ctx context.Context, req *wire.RepairTreeRequest) (*wire.Commit, error) {
	ctx, cancel := context.WithTimeout(ctx, maxRepairWait)
	defer cancel()
	req.Repo = p.before.Repo.GetId()
	return p.in.cfg.Catalog.RepairTree(ctx, req)
}

// refuseForTree starts the repair of a tree that was found damaged too late for this push.
func (p *push) refuseForTree(ctx context.Context, damage error) error {
	_, _ = p.repairTree(ctx, &wire.RepairTreeRequest{InBackground: true}) // The next push, or the scrub, asks again.
	return api.Errorf(api.CodeUnavailable, "Nothing has changed. Send the push again shortly, or send a full push.",
		"the stored tree of %s is damaged, and is being rebuilt: %v", p.header.Repo, damage)
}

// checkSameFiles refuses a replacing push that gives the acknowledged commit other files,
// as far as that can still be told. Attributes may differ, since no shard keeps the old ones.
//
// A token that can only push is held only to what it sent itself, since any other refusal would test its guess. It can replace every file anyway.
func (p *push) checkSameFiles(ctx context.Context, digest []byte) error {
	if p.history != nil || p.header.Commit != p.last.GetId() || !p.sender.mayRepeat(p.last.Digest, p.header.Key) {
		return nil
	}
	if p.sender.Owners == nil {
		err := p.compareWithTree(ctx)
		if !p.isTreesFault(ctx, err) {
			return err
		}
	}
	if isFull(p.last.Digest) && !sameContents(p.last.Digest, digest) {
		return p.errOtherFiles()
	}
	return nil
}

func (p *push) compareWithTree(ctx context.Context) error {
	return pair(p.in.cfg.Trees.Open(p.last.Tree).Scan(ctx), p.changes.Sorted(ctx), func(old, next tree.Entry) error {
		if (old.Path == nil) != (next.Path == nil || next.Deleted) || p.spreader.spread.Blob(old.Blob) != p.spreader.spread.Blob(next.Blob) {
			return p.errOtherFiles()
		}
		return nil
	})
}
