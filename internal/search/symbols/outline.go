package symbols

import (
	"bytes"
	"slices"
)

// Symbol is a definition with its place in a file's outline.
type Symbol struct {
	Definition
	Name string
	// Parent names its receiver, or else the nearest definition around it. Packages and namespaces aren't parents.
	Parent string
	// Line is that of its name, and EndLine the last of its body or its value. Both count from 1.
	Line, EndLine int
}

// Outline returns the definitions that Find gives for a decoded text, in the same order. It reads the text three times.
func Outline(g Grammar, text []byte) []Symbol {
	definitions := Find(g, text, nil)
	if len(definitions) == 0 {
		return nil
	}
	extents := extentsOf(g, text, definitions)
	outline := make([]Symbol, len(definitions))
	types := make([][]byte, len(definitions))
	lines := lineCounter{text: text}
	for i, owners := range OwnersOf(g, text, definitions) {
		d, around := definitions[i], extents[i].around
		line := lines.lineAt(d.Start)
		outline[i] = Symbol{Definition: d, Name: string(text[d.Start:d.End]), Line: line, EndLine: max(line, extents[i].endLine)}
		types[i] = owners.innermostType()
		if around != noDefinition && (types[i] == nil || bytes.Equal(types[i], types[around])) {
			outline[i].Parent = outline[around].Name
		} else {
			outline[i].Parent = string(types[i])
		}
	}
	return outline
}

// innermostType returns the name of the receiver or the nearest type, or nil.
func (o Owners) innermostType() []byte {
	for _, scope := range slices.Backward(o.scopes) {
		if scope.isType && len(scope.name) <= maxName {
			return bytes.Trim(scope.name, "`")
		}
	}
	return nil
}

// lineCounter gives the lines of offsets, in time that follows the distance from each to the next.
type lineCounter struct {
	text             []byte
	offset, newlines int
}

func (c *lineCounter) lineAt(offset int) int {
	if offset >= c.offset {
		c.newlines += bytes.Count(c.text[c.offset:offset], []byte("\n"))
	} else {
		c.newlines -= bytes.Count(c.text[offset:c.offset], []byte("\n"))
	}
	c.offset = offset
	return c.newlines + 1
}
