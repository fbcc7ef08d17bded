package shard

import (
	"bytes"
	"strings"

	"github.com/go-enry/go-enry/v2"

	"github.com/spur-search/spur/internal/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
	"github.com/spur-search/spur/internal/search/linguist"
)

// lastTier is the worst.
const lastTier = locations.Tiers - 1

// classifier gives one blob's class at any path. The class depends on nothing else, so
// replicas agree whether they compute it or find it in a run.
type classifier struct {
	v     *version
	id    blob.ID
	spans locations.Spans

	// file is nil until the content has been read. content holds the flags that depend on it alone.
	file    *linguist.File
	content locations.Flags
}

func newClassifier(v *version, id blob.ID) *classifier {
	return &classifier{v: v, id: id, spans: v.stack.Find(id, nil)}
}

// stored reports whether the shard has the blob's content.
func (c *classifier) stored() bool {
	best, _, ok := c.spans.TierRange()
	if !ok {
		_, _, ok = c.v.Find(c.id, best)
	}
	return ok
}

// readText reports whether the shard has the content.
func (c *classifier) readText() bool {
	best, _, _ := c.spans.TierRange()
	index, doc, ok := c.v.Find(c.id, best)
	if ok {
		seg := c.v.contents[index]
		c.setText(seg.AppendText(nil, doc), seg.Info(doc).Flags)
	}
	return ok
}

// setText is the only step whose cost follows the size of the file.
func (c *classifier) setText(text []byte, flags segment.Flags) {
	c.file = linguist.NewFile(text)
	if flags&segment.Binary != 0 {
		c.content |= locations.Binary
	}
	if flags&segment.Lossy != 0 {
		c.content |= locations.Lossy
	}
	if bytes.Count(text, []byte("\r")) > bytes.Count(text, []byte("\n")) {
		c.content |= locations.CROnly
	}
}

// classify fills in an event's class. It reports false if the blob's content hasn't come,
// so whatever is classified may be published.
func (c *classifier) classify(e *locations.Event) bool {
	if class, ok := c.spans.Class(e.Path, e.Attributes); ok && c.stored() {
		e.Class = class
		return true
	}
	return c.classifyByText(e)
}

// classifyByText is classify without regard to the classes that runs hold.
func (c *classifier) classifyByText(e *locations.Event) bool {
	if c.file == nil && !c.readText() {
		return false
	}
	path := string(e.Path)
	class := e.Attributes.Override(c.file.Classify(path))
	flags := e.Class.Flags&locations.Oversized | c.content | flagsOf(class)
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
