package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// branches is every history that the disks and the archive lead to, less those that are the beginning of another.
// A cluster has one. Copies of a cluster that have shared a store have one each, and only the operator can choose between those.
type branches struct {
	source *source
	found  []*history
}

// findBranches folds as few catalogs as it can: usually only the disk that is furthest on. The caller must close the result, also after an error.
// lost names the hosts whose gathered disks may be unreadable.
func (s *source) findBranches(ctx context.Context, disks []disk, lost []string) (*branches, error) {
	b := &branches{source: s}
	unread := map[*wire.Meta]error{}
	for _, d := range slices.SortedStableFunc(slices.Values(disks), furthestFirst) {
		err := b.addDisk(ctx, d)
		if unusable(err) || errors.Is(err, objstore.ErrUnread) && d.uploaded != nil {
			slog.Warn("passing over a catalog's disk", "disk", d.name, "reason", err)
			unread[d.meta] = err
		} else if err != nil {
			return b, err
		}
	}
	for more := true; more; {
		var err error
		more, err = b.addFromStore(ctx)
		if err != nil {
			return b, err
		}
	}
	// The machine may still have a good copy of what the store has spoilt.
	for _, d := range disks {
		if unread[d.meta] == nil || d.uploaded == nil || slices.Contains(lost, d.host) {
			continue
		}
		holders, err := b.holding(d.meta)
		if err != nil {
			return b, err
		}
		if len(holders) == 0 {
			return b, fmt.Errorf("the store's copy of %s can't be read, and nothing else has its last writes: %w\n"+
				"Gather it again, or give those writes up with --lost %s", d.name, unread[d.meta], d.host)
		}
	}
	return b, nil
}

// holding returns the branches that have all the entries of a state.
func (b *branches) holding(meta *wire.Meta) (holders []*history, _ error) {
	// A recovery has ended whatever it left out of the generation before, once a cluster has run from its seed.
	hasRun := b.source.listing.Newest().Kind != archive.Seed
	for _, h := range b.found {
		err := h.Read(func(v *state.View) error {
			if v.Lineage.Contains(meta) || hasRun && v.Lineage.Continues(meta) {
				holders = append(holders, h)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return holders, nil
}

// add takes a history over. It reports false if a branch had all of it already.
func (b *branches) add(h *history) (added bool, _ error) {
	holders, err := b.holding(h.Meta())
	if err != nil || len(holders) > 0 {
		h.close()
		return false, err
	}
	b.found = append(b.found, h)
	for _, older := range slices.Clone(b.found) {
		holders, err := b.holding(older.Meta())
		if err != nil {
			return false, err
		}
		if older != h && slices.Contains(holders, h) {
			b.remove(older).close()
		}
	}
	return true, nil
}

// remove leaves it to the caller to close a branch.
func (b *branches) remove(h *history) *history {
	b.found = slices.DeleteFunc(b.found, func(other *history) bool { return other == h })
	return h
}

func (b *branches) close() {
	for _, h := range b.found {
		h.close()
	}
}

func (b *branches) addDisk(ctx context.Context, d disk) error {
	holders, err := b.holding(d.meta)
	if err != nil || len(holders) > 0 {
		return err
	}
	h, err := b.source.fold(ctx, func(db string) error { return d.copyTo(ctx, b.source.store, db) })
	if err != nil {
		return err
	}
	h.disk = d.name
	lacking, err := h.lacking(b.source.listing)
	if err != nil {
		h.close()
		return err
	}
	if h.Meta().LostEntry != 0 && len(lacking) > 0 {
		slog.Warn("passing over a catalog's disk that followed an old copy of etcd", "disk", d.name)
		h.close()
		return nil
	}
	_, err = b.add(h)
	return err
}

// addFromStore follows the objects of the archive that no branch has yet. It reports false if there are none, or if they lead to nothing new.
func (b *branches) addFromStore(ctx context.Context) (added bool, err error) {
	rest := *b.source
	if len(b.found) > 0 {
		others := rest.listing
		for _, h := range b.found {
			others, err = h.lacking(others)
			if err != nil || len(others) == 0 {
				return false, err
			}
		}
		// The objects from before the first of them are the beginning that all branches share.
		shared := slices.MinFunc(others, func(a, b archive.Object) int { return cmp.Compare(a.After, b.After) }).After
		rest.listing = rest.listing.Where(func(o archive.Object) bool { return o.Last <= shared || slices.Contains(others, o) })
	}
	h, err := rest.fromStore(ctx)
	b.source.unread = rest.unread
	if h == nil {
		return false, err
	}
	return b.add(h)
}

// lacking returns the objects that have entries which h lacks.
func (h *history) lacking(listing archive.Listing) (others archive.Listing, _ error) {
	err := h.Read(func(v *state.View) error {
		others = listing.Where(v.Lineage.Contradicts)
		return nil
	})
	return others, err
}

// choose returns the branch that keep names, or without that the only one. It returns nil if there is none.
func (b *branches) choose(keep string, disks []disk) (*history, error) {
	if len(b.found) == 0 {
		return nil, nil
	}
	if keep == "" && len(b.found) == 1 {
		return b.found[0], nil
	}
	names, err := b.names(disks)
	if err != nil {
		return nil, err
	}
	var choices strings.Builder
	for _, h := range b.found {
		if slices.Contains(names[h], keep) {
			return h, b.checkKeepChooses(keep, disks)
		}
		fmt.Fprintf(&choices, "\n  --keep %s: %s", names[h][0], h.describe())
	}
	if keep != "" {
		return nil, fmt.Errorf("--keep %s names no single history: that host has given no usable disk, or one from before the copies parted. The choices are:%s", keep, &choices)
	}
	return nil, fmt.Errorf("%w: two copies of the cluster, or more, have gone their own ways, and each may have answered writes.\n"+
		"Nothing was changed. Say which one to keep; the writes of the others are lost:%s", ErrDiverged, &choices)
}

// checkKeepChooses refuses a host's name for the only history, if that goes on past the host's disks under another leader.
// That leader may be a copy's, which the operator means to give up.
func (b *branches) checkKeepChooses(keep string, disks []disk) error {
	only := b.found[0]
	own := slices.DeleteFunc(slices.Clone(disks), func(d disk) bool { return d.host != keep })
	if len(b.found) > 1 || len(own) == 0 || slices.ContainsFunc(own, func(d disk) bool { return d.meta.Leader == only.Meta().Leader }) {
		return nil
	}
	return fmt.Errorf("--keep %s has nothing to choose, so nothing was changed. The store goes on from where that disk ends, %s.\n"+
		"If that was a copy of the cluster, only a backup from before undoes its writes. To keep them, run this without --keep", keep, only.describe())
}

// names returns the words for each branch: the hosts whose disks are of it and of no other, and last one that is made from its last leader.
func (b *branches) names(disks []disk) (map[*history][]string, error) {
	// Copies of a machine have the same name. It then stands for the disk that was handed in last.
	byTurn := slices.SortedStableFunc(slices.Values(disks), func(a, b disk) int {
		return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(b.turn, a.turn), furthestFirst(a, b))
	})
	names := map[*history][]string{}
	for _, d := range slices.CompactFunc(byTurn, func(a, b disk) bool { return a.host == b.host }) {
		holders, err := b.holding(d.meta)
		if err != nil {
			return nil, err
		}
		// A later generation also holds the archived entries that its recovery gave up.
		if len(holders) == 1 && holders[0].Meta().Cluster.History() == d.meta.Cluster.History() {
			names[holders[0]] = append(names[holders[0]], d.host)
		}
	}
	for _, h := range b.found {
		names[h] = append(names[h], fmt.Sprintf("copy-%08x", uint32(archive.WriterOf(h.Meta().Leader))))
	}
	return names, nil
}

// describe tells an operator which copy of a cluster a history is.
func (h *history) describe() string {
	meta := h.Meta()
	return fmt.Sprintf("from %s, up to %s; repositories: %d, pushes: %d, last leader: %s",
		cmp.Or(h.disk, "the store alone"), h.when(), meta.Repos, meta.LastPush, meta.Leader)
}
