package shard

import (
	"bytes"
	"strings"

	"github.com/go-enry/go-enry/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// classifier gives one blob's class at any path. The class depends on nothing else, so
// replicas agree whether they compute it or find it in a run. Its user must call free.
type classifier struct {
	textSpace
	v     *version
	id    blob.ID
	spans locations.Spans

	// file is nil until the content has been read. content holds the flags that depend on it alone.
	file    *linguist.File
	content locations.Flags
	doc     segment.Doc

	// grammars are those of the locations that were classified, and that may need a copy. tiers are those of all on default branches.
	grammars segment.Grammars
	tiers    locations.TierSet
	// covered are the grammars that newCopy has dealt with.
	covered segment.Grammars
}

func newClassifier(v *version, id blob.ID) *classifier {
	return &classifier{v: v, id: id, spans: v.stack.Find(id, nil)}
}

// stored reports whether the shard has the blob's content.
func (c *classifier) stored() bool {
	if c.spans.Tiers() != 0 {
		return true
	}
	_, _, ok := c.v.Find(c.id)
	return ok
}

// mayRead reports whether classifying a location may take the stored text.
func (c *classifier) mayRead(path []byte, attributes linguist.Attributes) bool {
	_, known := c.spans.Class(path, attributes)
	return !known || c.v.outdated
}

// readText reports whether the shard has the content.
func (c *classifier) readText() bool {
	index, doc, ok := c.v.Find(c.id)
	if ok {
		c.setText(c.read(c.v.contents[index].Segment, doc))
	}
	return ok
}

// setText takes time that follows the size of the file.
func (c *classifier) setText(doc segment.Doc) {
	c.doc = doc
	text, flags := doc.Text, doc.Flags
	c.file = linguist.NewFile(text)
	if isStandIn(doc.Info) {
		c.content |= locations.Oversized
	}
	if flags&segment.Binary != 0 {
		c.content |= locations.Binary
	}
	if flags&segment.Lossy != 0 {
		c.content |= locations.Lossy
	}
	if bytes.Count(text, []byte("\r")) > bytes.Count(text, []byte("\n")) {
		c.content |= locations.CROnly
	}
	if linguist.IsLFSPointer(text) {
		c.content |= locations.LFSPointer
	}
}

// isStandIn reports whether a doc is the empty one that is stored for an oversized file.
func isStandIn(doc segment.Info) bool { return doc.RawSize == 0 && !sharding.IsEmptyFile(doc.ID) }

// classify fills in an event's class. It reports false if the blob's content hasn't come,
// so whatever is classified may be published.
func (c *classifier) classify(e *locations.Event) bool {
	class, known := c.spans.Class(e.Path, e.Attributes)
	if known && c.stored() {
		e.Class = class
	} else if !c.classifyByText(e) {
		return false
	}
	// A class that a run holds has had its definitions indexed, unless by an earlier release. A patch has none.
	if !wire.IsHistory(e.Repo) && (!known || c.v.outdated || c.file != nil) {
		c.grammars |= grammarsOf(e.Class.Language)
	}
	if !wire.IsRef(e.Repo) {
		c.tiers |= 1 << e.Class.Flags.Tier(e.Word)
	}
	return true
}

func grammarsOf(language string) segment.Grammars {
	return segment.GrammarsOf(symbols.GrammarOf(language))
}

// indexed returns the blob as a doc, with the definitions that some grammars find.
func (c *classifier) indexed(grammars segment.Grammars) segment.Doc {
	doc := c.doc
	doc.Tier, doc.Grammars = tiering.PartitionFor(c.tiers), 0
	doc.Define(grammars)
	return doc
}

// newCopy returns another doc for a stored blob, if the classified locations are in a language in
// which it has definitions that no copy holds. The caller must add it before they are published.
func (c *classifier) newCopy() (doc segment.Doc, needed bool) {
	missing := c.grammars &^ c.covered
	c.covered |= missing
	if missing != 0 {
		missing &^= c.v.grammarsOf(c.id)
	}
	if missing == 0 || c.file == nil && !c.readText() {
		return segment.Doc{}, false
	}
	doc = c.indexed(missing)
	return doc, len(doc.Definitions) > 0
}

// lacksDefinitions reports whether newCopy has a doc to add.
func (c *classifier) lacksDefinitions() bool {
	_, needed := c.newCopy()
	return needed
}

// classifyByText is classify without regard to the classes that runs hold.
func (c *classifier) classifyByText(e *locations.Event) bool {
	if c.file == nil && !c.readText() {
		return false
	}
	path, file := string(e.FilePath()), c.file
	if wire.IsHistory(e.Repo) {
		file = linguist.NewFile(nil) // A patch has too little of its file to go by.
	}
	class := e.Attributes.Override(file.Classify(path))
	flags := c.content | flagsOf(class)
	if flags&locations.Binary != 0 && linguist.SuggestsText(path, class.Language) {
		flags |= locations.BinarySource
	}
	// A notebook goes by its name, since projects often give theirs the language of its cells.
	if strings.HasSuffix(strings.ToLower(path), ".ipynb") {
		flags |= locations.Notebook
	}
	e.Class = locations.Class{Language: class.Language, Flags: flags}
	return true
}

func flagsOf(class linguist.Class) locations.Flags {
	var flags locations.Flags
	if class.Vendored {
		flags |= locations.Vendored
	}
	if class.Generated {
		flags |= locations.Generated
	}
	if class.Test {
		flags |= locations.TestFile
	}
	return flags | roleOf(class).Flags()
}

func roleOf(class linguist.Class) locations.Role {
	switch {
	case class.Vendored || class.Generated:
		return locations.Copied
	case class.Test:
		return locations.Test
	case enry.GetLanguageType(class.Language) == enry.Programming:
		return locations.Source
	default:
		return locations.Document
	}
}
