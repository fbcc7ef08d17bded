package visibility

import (
	"slices"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
)

// Parts are what one version of a shard holds. They are immutable.
type Parts struct {
	Contents []tiering.Content
	// Stack has the runs of default branches. Those of refs come with the Masks.
	Stack locations.Stack
	Masks *Masks
	Table *access.Table
	// Outlines belongs to these very Contents and Stack.
	Outlines *Outlines
}

// View is one shard as one request may see it. It has no masks until Look.
type View struct {
	request *Request
	parts   *Parts
	// A mask is nil if the caller sees all of its run or content.
	runMasks     []*locations.Mask
	contentMasks []*segment.Mask
	// ownLists has, by run, the reader lists there that are the caller's, less those in kept. It is nil for the admin, who has them all.
	ownLists []locations.List
	kept     []keptPart
	// seenLists has, by run, what SeenOf has found.
	seenLists [][]seenList
	// withRefs says that JoinRefs has been called.
	withRefs bool
	// hasExclusions says that the masks lack some of what is filed as public.
	hasExclusions bool
}

// View returns the request's view of a shard. The parts must be the request's own copy, since it changes them.
func (r *Request) View(parts *Parts) View {
	parts.Stack = parts.Stack.CountingOn(r.scratch.Meter)
	return View{request: r, parts: parts}
}

// Look makes the masks. They are those of the content epoch, which ranks go by. If the meter
// stops first, they aren't whole, and the request must read no index even after it resumes.
//
// It reads the shard, so it must run inside locations.Guard.
func (v *View) Look() {
	r := v.request
	v.runMasks, v.contentMasks = r.runMaskLists.Make(len(v.parts.Stack)), r.contentMaskLists.Make(len(v.parts.Contents))
	switch {
	case r.caller.Ranker.Admin:
		for i := range v.contentMasks {
			v.contentMasks[i] = v.parts.Masks.contents[i].forAdmin
		}
	case r.meter.Err() == nil:
		v.makeMasks()
	}
}

// makeMasks shares the public mask of each part, unless the caller's differs from it. In most small parts it doesn't.
func (v *View) makeMasks() {
	epoch := v.request.view.ContentEpoch
	v.ownLists = v.request.listArena.Make(len(v.parts.Stack))
	for i, run := range v.parts.Stack {
		lives := v.parts.Masks.lives[i]
		lists := v.request.ownListsAmong(lives.Lists(), lives.ListSet())
		if len(lists) == 0 && len(v.request.view.Withheld) == 0 && !lives.ChangedAfter(epoch) {
			v.runMasks[i] = lives.Public()
			continue
		}
		groups, rest := v.findKept(i, lists)
		v.runMasks[i], v.ownLists[i] = v.request.runMaskArena.New(), rest
		*v.runMasks[i] = lives.MaskAt(run, epoch, rest, v.request.scratch, v.request.scratch.Spend)
		for _, group := range groups {
			v.runMasks[i].AddOwn(group.own)
			v.kept = append(v.kept, keptPart{i, group, make([]*keptDocs, len(v.parts.Contents))})
		}
	}
	v.withhold()
	v.hideBesideLent()
	excluded := v.excludeFromRuns()
	v.hasExclusions = len(excluded) > 0
	for i, in := range v.parts.Contents {
		if mask := v.contentMaskOf(i, excluded); mask.Len() < int(in.Len()) {
			v.contentMasks[i] = mask
		}
	}
	for i, run := range v.parts.Stack {
		if v.runMasks[i].Estimate() == int(run.Positions()) && !run.Paths.IsBorrowed() {
			v.runMasks[i] = nil
		}
	}
}

// contentMaskOf returns the docs that have a location in the masks of the runs. It also has those that gained a public one later, and have it still.
func (v *View) contentMaskOf(index int, excluded []excludedRun) *segment.Mask {
	in := &v.parts.Masks.contents[index]
	shared, unjoined := v.findKeptDocs(index)
	mask := shared
	ownMask := func() *segment.Mask {
		if mask == shared {
			mask = v.request.contentMaskArena.New()
			*mask = shared.Fork(v.request.scratch)
		}
		return mask
	}
	for doc := range in.endings.At(v.request.view.ContentEpoch) {
		if !v.request.meter.Spend(meter.CostOfTest) {
			return mask
		}
		ownMask().Add(in.segment.Extent(doc))
	}
	for _, run := range excluded {
		v.excludeFromContent(ownMask(), in.segment, run)
	}
	for run, lists := range v.ownLists {
		if len(lists) > 0 {
			v.addOwnDocs(ownMask, in, run, lists)
		}
	}
	for _, part := range unjoined {
		if docs := part.docs[index]; docs == nil {
			v.addOwnDocs(ownMask, in, part.run, part.lists)
		} else if docs.mask.Len() > 0 {
			ownMask().AddMask(&docs.mask)
		}
	}
	return mask
}

// findKeptDocs finds those of each kept part in one of the Contents. It returns the public mask, joined
// with the first part's if that is kept too, and the parts that it lacks.
func (v *View) findKeptDocs(index int) (shared *segment.Mask, unjoined []keptPart) {
	in := &v.parts.Masks.contents[index]
	if len(v.kept) == 0 || in.segment.Len() < manyDocs {
		return &in.public, v.kept
	}
	for i := range v.kept {
		v.kept[i].docs[index] = v.docsOf(&v.kept[i], in)
	}
	if v.withRefs {
		return &in.public, v.kept
	}
	return &v.kept[0].docs[index].withPublic.Mask, v.kept[1:]
}

// addOwnDocs adds a segment's docs that have a visible position of some lists in a run. It asks for their mask only if there may be any.
func (v *View) addOwnDocs(mask func() *segment.Mask, in *contentMasks, run int, lists locations.List) {
	const costOfDoc = 5
	var space [privateDocsAtOnce]segment.Extent
	for docs := range in.private[run].of(lists, v.request.scratch.Meter) {
		if !v.request.meter.Spend(len(docs) * costOfDoc) {
			return
		}
		visible := space[:0]
		for i := range docs {
			if v.runMasks[run].Has(docs[i].position) {
				visible = append(visible, docs[i].extent)
			}
		}
		mask().AddPrivate(visible)
	}
}

// hidesRepos reports whether the view withholds a repository that the caller's masks would have by how it is filed.
func (v *View) hidesRepos() bool {
	return slices.ContainsFunc(v.request.view.Withheld, v.hasListOf) || len(v.request.excludedRepos()) > 0 || len(v.request.borrowed) > 0
}

// withhold takes the view's withheld repositories out of the masks of the runs of the shard, before the caller's own docs are found.
// One that has been made public needs none of this: it is access.Opening, and the caller lacks its list.
func (v *View) withhold() {
	for _, repo := range v.request.view.Withheld {
		if !v.hasListOf(repo) {
			continue
		}
		for i, run := range v.parts.Stack {
			for position := range run.Lists.With(locations.ByRepo, repo).All() {
				if !v.request.meter.Spend(meter.CostOfTest) {
					return
				}
				if v.runMasks[i].Has(position) {
					v.runMasks[i].Remove(run, position)
				}
			}
		}
	}
}

// hasListOf reports whether a repository's reader list is one of the caller's.
func (v *View) hasListOf(repo uint32) bool {
	own := v.request.caller.Ranker.Lists
	return own != nil && own.Contains(v.filedWord(repo).List())
}

// RunMask returns the mask of one of the Stack. It is nil if the caller sees the whole run.
func (v *View) RunMask(index int) *locations.Mask { return v.runMasks[index] }

// MaskOf is RunMask for a run of the Stack.
func (v *View) MaskOf(in *locations.Run) *locations.Mask {
	return v.runMasks[slices.Index(v.parts.Stack, in)]
}

// Seen returns the positions in the caller's mask of a run of the shard.
func (v *View) Seen(in *locations.Run) segment.Iterator { return in.Seen(v.MaskOf(in)) }

// SeenWithPath returns a superset of the visible positions whose path satisfies a plan.
func (v *View) SeenWithPath(in *locations.Run, q *segment.Query) segment.Iterator {
	return in.Paths.Find(v.MaskOf(in), q, v.request.scratch)
}

// filedWord returns the Word under which the shard has a repository's files.
func (v *View) filedWord(repo uint32) access.Word {
	if word := v.request.view.FiledWord(repo); word != 0 {
		return access.Word(word)
	}
	return v.parts.Table.Word(repo, v.request.view.ContentEpoch)
}

// ContentMask returns the mask of one of the Contents. It is nil if the caller sees all of its docs.
func (v *View) ContentMask(index int) *segment.Mask { return v.contentMasks[index] }

// VisibleText returns roughly the bytes of text that the caller sees in the shard.
func (v *View) VisibleText() (bytes int64) {
	for i, in := range v.parts.Contents {
		bytes += in.VisibleText(v.contentMasks[i])
	}
	return bytes
}

// PublicText returns roughly the bytes of the shard's text that is public now.
func (v *View) PublicText() (bytes int64) {
	for i := range v.parts.Masks.contents {
		in := &v.parts.Masks.contents[i]
		bytes += in.segment.VisibleText(&in.public)
	}
	return bytes
}

// CountLive counts the positions of some lists in one of the Stack that are live at the content epoch, whoever can read them.
func (v *View) CountLive(index int, lists []locations.List) uint32 {
	return v.parts.Masks.lives[index].CountAt(v.parts.Stack[index], v.request.view.ContentEpoch, lists, v.request.scratch)
}

// IsMostlyPublic reports whether most of what is visible in the private partitions of one of the Contents has become public.
func (v *View) IsMostlyPublic(index int) bool {
	public, seen := v.parts.Masks.contents[index].public.InNarrow(), v.parts.Contents[index].VisibleInNarrow(v.contentMasks[index])
	return 2*public > seen
}

// AppendOwnDocs appends the docs in a range of one of the Contents that have a visible private location. They may repeat.
// It leaves out those in the masks that it returns, which may have such docs outside the range too.
func (v *View) AppendOwnDocs(extents []segment.Extent, index int, within segment.DocRange) (_ []segment.Extent, kept []*segment.Mask) {
	const costOfDoc = 2
	in := &v.parts.Masks.contents[index]
	appendOfLists := func(run int, lists locations.List) {
		for docs := range in.private[run].of(lists, v.request.scratch.Meter) {
			for _, own := range docs {
				doc := own.extent.Doc()
				if within.First <= doc && doc < within.End && v.runMasks[run].Has(own.position) {
					extents = append(extents, own.extent)
				}
			}
			v.request.meter.Spend(len(docs) * costOfDoc)
		}
	}
	for run, lists := range v.ownLists {
		appendOfLists(run, lists)
	}
	for _, part := range v.kept {
		if docs := part.docs[index]; docs == nil {
			appendOfLists(part.run, part.lists)
		} else if docs.mask.NextDoc(within.First) < within.End {
			kept = append(kept, &docs.mask)
		}
	}
	return extents, kept
}
