package visibility

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
)

// Branches and tags share a shard's segments with the default branches, and nothing else. They have runs and Masks of their own.
//
//   - A segment files a blob by its locations on default branches alone. One that has none goes in the tiering.RefPartition.
//   - So a search without ref: has no location of a ref in its stack, and no doc of one in its mask. Even the admin's mask ends before that partition.
//   - The refs' Masks list the docs that rank better on a ref than their partition says, as a Content's Promoted does for default branches.
//   - A search with ref: joins the two stacks, masks and lists. From there on it is like any other: it
//     meets candidates in the order of their bounds, stops when its page is full, and is charged the same audits.

// forRefs is what a contentMasks has because of branches and tags.
type forRefs struct {
	// forAdmin has all docs, but for those in the tiering.RefPartition that no default branch has had. It is nil if the segment has no such partition.
	forAdmin *segment.Mask
	// promoted is in the refs' Masks. Unlike a Content's, it isn't stored.
	promoted tiering.Promotions
	// joined is the refs' part for the same segment, in the Masks of a request that has joined them.
	joined *contentMasks
}

// masksIn returns the refs' or the histories' Masks, of those that have any.
func masksIn(all []*Masks, part func(*Masks) *Masks) (parts []*Masks) {
	for _, one := range all {
		if own := part(one); own != nil {
			parts = append(parts, own)
		}
	}
	return parts
}

// OfHistories takes the segments that the Masks are of, and returns what a search with type:diff has in place of default branches.
// Such a search goes by date or by id, and so needs no bounds and no promotions. Even the admin's mask has only patches.
func (all *Masks) OfHistories(contents []tiering.Content) ([]tiering.Content, locations.Stack, *Masks) {
	if all.histories == nil {
		return nil, nil, new(Masks)
	}
	return contents, all.histories.stack, all.histories
}

// newAdminMask returns a segment's first forAdmin.
func newAdminMask(c *tiering.Content) *segment.Mask {
	first := c.FirstIn(tiering.RefPartition)
	if first == c.Len() {
		return nil
	}
	return new(c.MaskBefore(first))
}

// refChanges gathers what new runs mean for a segment's forRefs.
type refChanges struct {
	in     *tiering.Content
	known  forRefs
	ofRefs bool
	// gained are new promotions, and adopted the docs in the tiering.RefPartition that a default branch has now.
	gained  tiering.Promotions
	adopted []uint32
}

// add takes a doc, and the tiers of its blob's events in a new run.
func (c *refChanges) add(doc uint32, tiers locations.TierSet) {
	switch {
	case tiers == 0:
	case c.ofRefs:
		if c.gained == nil {
			c.gained = tiering.Promotions{}
		}
		c.in.Promote(c.gained, doc, tiers)
	case !c.known.forAdmin.Has(doc):
		c.adopted = append(c.adopted, doc)
	}
}

func (c *refChanges) finish() forRefs {
	next := c.known
	for tier, docs := range c.gained {
		slices.Sort(docs)
		c.gained[tier] = slices.Compact(docs)
	}
	next.promoted = next.promoted.With(c.gained)
	if len(c.adopted) > 0 {
		next.forAdmin = new(next.forAdmin.Fork(nil))
	}
	for _, doc := range c.adopted {
		next.forAdmin.Add(c.in.Extent(doc))
	}
	return next
}

// JoinRefs adds the shard's branches and tags to the view and its Parts. It must come before Look.
func (v *View) JoinRefs() {
	v.withRefs = true
	defaults, refs := v.parts.Masks, v.parts.Masks.refs
	if refs == nil {
		return
	}
	v.parts.Stack = slices.Concat(v.parts.Stack, refs.stack.CountingOn(v.request.scratch.Meter))
	v.parts.Masks = &Masks{stack: v.parts.Stack, lives: slices.Concat(defaults.lives, refs.lives), contents: slices.Clone(defaults.contents)}
	for i := range v.parts.Masks.contents {
		both, theirs := &v.parts.Masks.contents[i], &refs.contents[i]
		both.forRefs = forRefs{promoted: theirs.promoted, joined: theirs}
		both.private = slices.Concat(both.private, theirs.private)
		both.public = both.public.Fork(v.request.scratch)
		both.public.AddMask(&theirs.public)
		for doc := range theirs.endings.At(v.request.view.ContentEpoch) {
			v.request.meter.Spend(meter.CostOfTest)
			both.public.Add(both.segment.Extent(doc))
		}
	}
}

// PromotedOnRefs returns the docs of one of the Contents that rank better on a ref than they are filed. It is nil without JoinRefs.
func (v *View) PromotedOnRefs(index int) tiering.Promotions {
	return v.parts.Masks.contents[index].promoted
}
