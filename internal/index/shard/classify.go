package shard

import (
	"github.com/go-enry/go-enry/v2"

	"github.com/spur-search/spur/internal/blob"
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

	text    []byte
	hasText bool
}

func newClassifier(v *version, id blob.ID) *classifier {
	return &classifier{v: v, id: id, spans: v.stack.Find(id, nil)}
}

// stored reports whether the shard has the blob's content.
func (c *classifier) stored() bool {
	best, _, ok := c.spans.TierRange()
	if !ok {
		_, _, ok = c.v.find(c.id, best)
	}
	return ok
}

func (c *classifier) readText() bool {
	best, _, _ := c.spans.TierRange()
	if index, doc, ok := c.v.find(c.id, best); ok {
		c.setText(c.v.contents[index].AppendText(nil, doc))
	}
	return c.hasText
}

func (c *classifier) setText(text []byte) { c.text, c.hasText = text, true }

// classify fills in an event's class. It reports false if the blob's content hasn't come,
// so whatever is classified may be published.
func (c *classifier) classify(e *locations.Event) bool {
	if class, ok := c.spans.Class(e.Path); ok && c.stored() {
		e.Class = class
		return true
	}
	if !c.hasText && !c.readText() {
		return false
	}
	class := linguist.Classify(string(e.Path), func() []byte {
		if len(c.text) == 0 {
			return nil
		}
		return c.text
	})
	e.Class = locations.Class{Language: class.Language, Flags: e.Class.Flags&locations.Oversized | flagsOf(class)}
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
	switch {
	case flags != 0:
		return flags | locations.Copied.Flags()
	case class.Test:
		return locations.Test.Flags()
	case enry.GetLanguageType(class.Language) == enry.Programming:
		return locations.Source.Flags()
	default:
		return locations.Document.Flags()
	}
}
