package visibility

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
)

// Masks is what every caller's masks of a shard are made from, for any epoch from a horizon on. It says which locations
// are live, and where their content is. A shard derives it as it changes, so no request builds anything that is kept for a caller.
//
// It is immutable, and shares with the Masks before it all that hasn't changed.
type Masks struct {
	stack locations.Stack
	// lives is by run.
	lives     []*locations.Lives
	lastEpoch uint64
	contents  []contentMasks
	// All of that is for default branches. refs has the same for branches and tags, and histories for those, unless there are none.
	refs, histories *Masks
}

// contentMasks is the part of Masks for one segment.
type contentMasks struct {
	segment *segment.Segment
	// isPlaced is set once some doc has had a location.
	isPlaced bool
	// public has the docs that have a live public location at the newest epoch.
	public  segment.Mask
	endings segment.Endings
	// labelled divides those by the languages and extensions of their public locations.
	labelled publicLabels
	// private is by run.
	private []privateDocs
	forRefs
}

// NewMasks returns those of some parts. For each, it goes on from the first of some earlier Masks that has it.
// So its work follows the size of the parts that those lack.
func NewMasks(contents []tiering.Content, stack locations.Stack, horizon uint64, pacer *sched.Pacer, earlier ...*Masks) *Masks {
	stacks := stack.Split()
	d := derivation{horizon: horizon, pacer: pacer, earlier: earlier}
	all := d.derive(contents, stacks[locations.OfDefaults])
	if refs := stacks[locations.OfRefs]; len(refs) > 0 {
		d.holding, d.earlier = locations.OfRefs, masksIn(earlier, func(one *Masks) *Masks { return one.refs })
		all.refs = d.derive(contents, refs)
	}
	if histories := stacks[locations.OfHistories]; len(histories) > 0 {
		d.holding, d.earlier = locations.OfHistories, masksIn(earlier, func(one *Masks) *Masks { return one.histories })
		all.histories = d.derive(contents, histories)
	}
	return all
}

func (d *derivation) derive(contents []tiering.Content, stack locations.Stack) *Masks {
	all := &Masks{stack: stack, lives: make([]*locations.Lives, len(stack)), contents: make([]contentMasks, len(contents))}
	d.Masks = all
	for i, run := range stack {
		all.lives[i] = d.livesOf(run, stack[i+1:])
		if epoch := run.LastEpoch(); epoch != segment.Undated {
			all.lastEpoch = max(all.lastEpoch, epoch)
		}
	}
	for i := range contents {
		known, from := d.earlierOf(&contents[i])
		if from != nil && slices.Equal(from.stack, stack) {
			all.contents[i] = known
			continue
		}
		all.contents[i] = d.masksOf(&contents[i], known, cmp.Or(from, new(Masks)))
	}
	return all
}

// IsPlaced reports whether a doc of one of the segments may have a location. If none has, it is only staged.
func (all *Masks) IsPlaced(index int) bool {
	return all.IsOnDefaults(index) || all.refs != nil && all.refs.IsPlaced(index) || all.histories != nil && all.histories.IsPlaced(index)
}

// IsOnDefaults is IsPlaced for the locations on default branches alone.
func (all *Masks) IsOnDefaults(index int) bool { return all.contents[index].isPlaced }

// Placed takes the segments that the Masks are of. It returns both without those in which a search of default branches can find nothing.
func (all *Masks) Placed(contents []tiering.Content) ([]tiering.Content, *Masks) {
	if !slices.ContainsFunc(all.contents, func(in contentMasks) bool { return !in.isPlaced }) {
		return contents, all
	}
	placed, own := make([]tiering.Content, 0, len(contents)), *all
	own.contents, own.refs, own.histories = make([]contentMasks, 0, len(contents)), nil, nil
	for i, in := range all.contents {
		if in.isPlaced {
			placed, own.contents = append(placed, contents[i]), append(own.contents, in)
		}
	}
	return placed, &own
}

// derivation is the state of NewMasks.
type derivation struct {
	*Masks
	horizon uint64
	pacer   *sched.Pacer
	earlier []*Masks
	holding locations.Holding
	spans   locations.Spans
	// lastFound is where earlierOf last found a segment.
	lastFound int
}

func (d *derivation) livesOf(run *locations.Run, newer locations.Stack) *locations.Lives {
	var lives *locations.Lives
	var met locations.Stack
	for _, old := range d.earlier {
		if i := slices.Index(old.stack, run); i >= 0 && lives == nil {
			lives, met = old.lives[i], old.stack
		}
	}
	if lives == nil {
		lives = locations.NewLives(run, d.horizon, d.pacer)
	}
	for _, above := range newer {
		if !slices.Contains(met, above) {
			lives = lives.Under(run, above, d.horizon, d.pacer)
		}
	}
	return lives
}

// earlierOf returns what is known of a segment, and the Masks that it is from, if any.
// A load may have a thousand segments waiting. They keep their order, so each is looked for first just after the last.
func (d *derivation) earlierOf(in *tiering.Content) (contentMasks, *Masks) {
	for _, old := range d.earlier {
		for step := range old.contents {
			i := (d.lastFound + step) % len(old.contents)
			if old.contents[i].segment == in.Segment {
				d.lastFound = i
				return old.contents[i], old
			}
		}
	}
	// The empty range divides the refs' docs from the private ones, so that those who read the latter needn't go through the former.
	firstOfRefs := in.FirstIn(tiering.RefPartition)
	fresh := contentMasks{segment: in.Segment, public: in.NewMask(segment.DocRange{End: in.FirstIn(tiering.PrivatePartitions)}, segment.DocRange{First: firstOfRefs, End: firstOfRefs})}
	switch d.holding {
	case locations.OfDefaults:
		fresh.forAdmin = newAdminMask(in)
	case locations.OfHistories:
		fresh.forAdmin = new(in.MaskBefore(0))
	}
	return fresh, nil
}

func (d *derivation) masksOf(in *tiering.Content, known contentMasks, from *Masks) contentMasks {
	next := contentMasks{segment: in.Segment, isPlaced: known.isPlaced, public: known.public.Fork(nil), private: make([]privateDocs, len(d.stack))}
	var endings []segment.Ending
	labels := labeller{segment: in.Segment, known: known.labelled, knownUntil: from.lastEpoch}
	forRefs := refChanges{in: in, known: known.forRefs, ofRefs: d.holding == locations.OfRefs}
	for i, run := range d.stack {
		if met := slices.Index(from.stack, run); met >= 0 {
			next.private[i] = known.private[met]
			continue
		}
		if run.OnlyReranks() && d.holding != locations.OfRefs {
			continue
		}
		var positions locations.Positioner
		private := &privateDocsBuilder{pacer: d.pacer, beside: run.Files.Path()}
		defer private.close()
		d.eachInBoth(in.Segment, i, func(doc uint32, span locations.Span, stack locations.Stack) {
			forRefs.add(doc, span.Tiers())
			if run.OnlyReranks() {
				return
			}
			next.isPlaced = next.isPlaced || span.Tiers() != 0
			for position, at := range positions.Private(span) {
				private.add(at.Word().List(), privateDoc{position, at.Labels(), in.Extent(doc)})
			}
			if next.public.Has(doc) || span.Tiers()&^locations.Private != 0 {
				d.spans = stack.Find(in.Key(doc).ID, d.spans)
				period := d.spans.PublicPeriod()
				endings = next.updatePublic(doc, period, from.lastEpoch, endings)
				labels.update(doc, span, d.spans, period)
			}
		})
		next.private[i] = private.finish()
	}
	next.endings = known.endings.With(endings, d.horizon)
	next.labelled = labels.finish(d.horizon)
	next.forRefs = forRefs.finish()
	return next
}

// updatePublic adds a doc to the public mask, or takes it out. It appends its ending, unless that was known by an epoch.
func (in *contentMasks) updatePublic(doc uint32, period locations.Period, known uint64, endings []segment.Ending) []segment.Ending {
	if period.IsOpen() {
		in.public.Add(in.segment.Extent(doc))
	} else if in.public.Has(doc) || period.Until > known {
		in.public.Remove(in.segment.Extent(doc))
		endings = append(endings, period.Ending(doc, known))
	}
	return endings
}

// eachInBoth visits a segment's docs whose blobs have events in one of the runs, with those. It walks whichever is quicker.
// It also gives the stack in which to find the blob's other events.
func (d *derivation) eachInBoth(seg *segment.Segment, index int, visit func(doc uint32, span locations.Span, stack locations.Stack)) {
	run, stack := d.stack[index], d.stack
	// Going by blob reads all tables in order, and going by doc misses the processor's cache in each.
	const perBlob, lookupsPerProbe = 200 * time.Nanosecond, 4
	if int(seg.Len()) < run.Blobs()/lookupsPerProbe {
		for doc := range seg.Len() {
			d.pacer.Did(perBlob)
			if span, ok := run.Span(seg.Key(doc).ID); ok {
				visit(doc, span, stack)
			}
		}
		return
	}
	if !run.Files.InMemory() {
		stack = slices.Clone(stack)
		stack[index] = run.InOrder()
	}
	for id, span := range stack[index].Spans() {
		d.pacer.Did(perBlob)
		for doc := range seg.Copies(id) {
			visit(doc, span, stack)
		}
	}
}
