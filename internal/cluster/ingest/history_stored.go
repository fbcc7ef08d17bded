package ingest

import (
	"cmp"
	"context"
	"hash/maphash"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/wire"
)

// This file has what a push to a history does with the stored tree: what it keeps, what it inherits, and what it leaves for its next part.

// mostLeftovers bounds what unfinished pushes can pile up. The patches past it arrive again.
const mostLeftovers = 1 << 22

// isKept reports a stored file that is up to the base.
func (h *historyPush) isKept(key []byte) bool {
	_, isStub := patch.StubOf(key)
	return !isStub && patch.CommitOf(key).Place <= h.base.Place
}

// readStored gives a push that replaces patches its heritage, and the chain up to its base. h may be nil.
func (h *historyPush) readStored(ctx context.Context) error {
	if h == nil {
		return nil
	}
	if err := h.listKept(ctx); err != nil || h.heritage == nil || !h.push.header.Full {
		return err
	}
	p := h.push
	h.heritage.stored = p.in.cfg.Trees.Open(p.last.GetTree())
	err := h.scanStored(ctx)
	if p.replaces && p.isTreesFault(ctx, err) {
		h.heritage.stored, h.heritage.replaced, h.heritage.index, err = p.in.cfg.Trees.Open(nil), nil, nil, nil
	}
	return err
}

func (h *historyPush) listKept(ctx context.Context) error {
	if !h.push.header.MayRepeat || h.base.Place == 0 {
		return nil
	}
	h.kept = map[uint64]bool{}
	for entry, err := range h.push.old.tree.Scan(ctx) {
		if err != nil {
			return err
		}
		if h.isKept(entry.Path) {
			h.kept[maphash.String(patchSeed, patch.CommitOf(entry.Path).ID)] = true
		}
	}
	return nil
}

func (h *historyPush) scanStored(ctx context.Context) error {
	mainline := make([]string, h.base.Place)
	for entry, err := range h.heritage.stored.Scan(ctx) {
		switch {
		case err != nil:
		case !h.isKept(entry.Path):
			err = h.heritage.add(ctx, entry)
		case patch.IsMark(entry.Path):
			commit := patch.CommitOf(entry.Path)
			mainline[commit.Place-1] = commit.ID
		}
		if err != nil {
			return err
		}
	}
	h.heritage.seal()
	for _, id := range mainline {
		h.chain = h.chain.Then(id)
	}
	return nil
}

func (h *historyPush) leavesLeftovers() bool { return h.heritage != nil && h.push.header.Unfinished }

// keepStored adds the stored files up to the base to a full push, as unchanged ones. An unfinished push leaves the rest of its heritage too.
func (h *historyPush) keepStored(ctx context.Context, end *wire.HistoryEnd) error {
	p := h.push
	if p.replaces && h.base.Place > 0 {
		return api.Errorf(api.CodeBaseMismatch, `Push it whole, with "base": "".`, "the stored tree of %s is damaged", p.header.Repo)
	}
	present, leftovers, at := p.present, 0, 0
	stored := p.old.tree
	if h.heritage != nil {
		stored = h.heritage.stored
	}
	for entry, err := range stored.Scan(ctx) {
		if err != nil {
			return err
		}
		f, stays := file{Entry: entry, unchanged: true}, h.isKept(entry.Path)
		if stays {
			present++
		} else if h.leavesLeftovers() && leftovers < mostLeftovers {
			if f, stays, err = h.heritage.leftover(entry, h.last.Place, &at); err != nil {
				return err
			}
			leftovers += count(stays)
		}
		switch {
		case !stays:
		case f.unchanged:
			p.sameBlobs++
			err = cmp.Or(p.changes.Add(entry), p.paths.add(f))
		default:
			p.present = 0 // Leftovers don't count toward the limit on files, or a history that is near it could never be rewritten.
			err = p.takeFiles(ctx, []file{f})
		}
		if err != nil {
			return err
		}
	}
	p.present, end.HasLeftovers, end.PutsRight = present, leftovers > 0, leftovers > 0 && h.putsRight
	return nil
}
