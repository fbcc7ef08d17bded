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
	v      *version
	spans  locations.Spans
	stored bool
	index  int
	doc    uint32

	text    []byte
	hasText bool
}

func newClassifier(v *version, id blob.ID) *classifier {
	c := &classifier{v: v, spans: v.stack.Find(id, nil)}
	c.index, c.doc, c.stored = v.find(id)
	return c
}

func (c *classifier) setText(text []byte) { c.text, c.hasText = text, true }

// classify fills in an event's class. It reports false if that needs content that hasn't come.
func (c *classifier) classify(e *locations.Event) bool {
	if class, ok := c.spans.Class(e.Path); ok {
		e.Class = class
		return true
	}
	sure := true
	class := linguist.Classify(string(e.Path), func() []byte {
		if !c.hasText && c.stored {
			c.setText(c.v.contents[c.index].AppendText(nil, c.doc))
		}
		if sure = c.hasText; len(c.text) == 0 {
			return nil
		}
		return c.text
	})
	if sure {
		e.Class = locations.Class{Language: class.Language, Flags: e.Class.Flags&locations.Oversized | flagsOf(class)}
	}
	return sure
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
