package shard

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/tiering"
)

// noteRefiled counts the locations that a step may have demoted. The caller holds write.
func (m *merger) noteRefiled(events int) {
	m.refiled += events
	if m.refiled > freePromotions {
		m.refiled, m.demotionsDue = 0, true
	}
}

// demote is the job that finds every segment's demotions.
func (m *merger) demote(ctx context.Context) error {
	snap, err := m.state.snapshot()
	if err != nil {
		return err
	}
	defer snap.Release()
	for i, c := range snap.contents {
		found, err := findDemotions(ctx, snap, snap.searchable[i])
		if err != nil {
			return err
		}
		if found.ByTier.Count() <= freePromotions { // They are too few to slow a search.
			found = nil
		}
		m.keepDemotions(snap, c, found)
	}
	return nil
}

// findDemotions returns those of one of a snapshot's segments.
func findDemotions(ctx context.Context, snap snapshot, in tiering.Content) (*tiering.Demotions, error) {
	found := &tiering.Demotions{From: snap.Epoch, ByTier: tiering.Promotions{}}
	var spans locations.Spans
	for doc := range in.Len() {
		if err := sched.Pause(ctx); err != nil {
			return nil, err
		}
		spans = snap.stack.Find(in.Key(doc).ID, spans)
		tiers := spans.BestTiersFrom(snap.Epoch)
		if in.IsDemoted(doc, tiers) {
			found.ByTier.Add(doc, tiers)
		} else {
			found.Others = append(found.Others, doc)
		}
	}
	return found, nil
}

// keepDemotions gives a segment those that were found in a snapshot.
func (m *merger) keepDemotions(snap snapshot, judged content, found *tiering.Demotions) {
	m.state.write.Lock()
	defer m.state.write.Unlock()
	i := slices.IndexFunc(m.state.current.contents, func(c content) bool { return c.part == judged.part })
	if i < 0 { // A merge has taken its docs.
		m.demotionsDue = m.demotionsDue || found != nil
		return
	}
	if found == nil && m.state.current.contents[i].demoted == nil {
		return
	}
	judged.demoted = found
	for _, r := range m.state.current.stack {
		if !slices.Contains(snap.stack, r) {
			judged.demoted = judged.demotionsAfter(r)
		}
	}
	m.demotionsDue = m.demotionsDue || found != nil && judged.demoted == nil
	contents := slices.Clone(m.state.current.contents)
	contents[i].demoted = judged.demoted
	m.state.install(contents, m.state.current.runs, nil)
}

// demotionsAfter returns demotions that hold with a new run too. After a large run it returns nil, and leaves the work to demote.
func (c content) demotionsAfter(r *locations.Run) *tiering.Demotions {
	if c.demoted == nil || r.Blobs() >= preparedPush {
		return nil
	}
	gained := tiering.Promotions{}
	for id, tiers := range r.BlobTiers() {
		if doc, ok := c.Find(id); ok && !c.demoted.Others.Has(doc) {
			gained.Add(doc, tiers)
		}
	}
	for tier, docs := range gained {
		docs = slices.DeleteFunc(docs, c.demoted.ByTier[tier].Has)
		slices.Sort(docs)
		gained[tier] = docs
		if len(docs) == 0 {
			delete(gained, tier) // Its list needn't be copied.
		}
	}
	return &tiering.Demotions{From: c.demoted.From, Others: c.demoted.Others, ByTier: c.demoted.ByTier.With(gained)}
}
