package visibility

import (
	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/segment"
)

// These methods ask the processor for memory that a request is about to read. Each reads what the one before
// has asked for, so a request calls one for all of its shards before it calls the next.

// PreloadLists asks for the lists of each part's masks.
func (all *Masks) PreloadLists() {
	prefetch.Slice(all.contents)
	prefetch.Slice(all.lives)
}

// PreloadHeaders asks for what those lists point to.
func (all *Masks) PreloadHeaders() {
	for i := range all.contents {
		prefetch.Slice(all.contents[i].private)
		all.contents[i].public.PreloadTables()
	}
	for _, lives := range all.lives {
		prefetch.Value(lives)
	}
}

// PreloadPages asks for the public masks of the segments, and for what leads to those of the paths.
func (all *Masks) PreloadPages() {
	for i := range all.contents {
		all.contents[i].public.PreloadPages()
	}
	for _, lives := range all.lives {
		lives.PreloadTables()
	}
}

// PreloadPaths asks for the public mask of one run's paths.
func (all *Masks) PreloadPaths(run int) { all.lives[run].PreloadPages() }

// PreloadLatest asks for the outline that was made last.
func (all *Outlines) PreloadLatest() { prefetch.Value(all.kept[0].Load()) }

// PreloadLists asks for the outline's parts and readers.
func (o *Outline) PreloadLists() {
	prefetch.Slice(o.parts)
	prefetch.Slice(o.readers)
}

// PreloadMasks asks for the first masks. A caller reads only a few of the later ones.
func (o *Outline) PreloadMasks() {
	const mostMaskWords = 64
	prefetch.Slice(o.masks[:min(len(o.masks), mostMaskWords)])
}

// PreloadSignatures asks for what a Glance reads for a plan on text, and one on paths.
func (o *Outline) PreloadSignatures(inText, inPaths *segment.Query) {
	for i := range o.parts {
		if i < o.firstRun {
			o.parts[i].Preload(inText)
		} else {
			o.parts[i].Preload(inPaths)
		}
	}
}
