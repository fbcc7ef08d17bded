package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"unsafe"

	"github.com/spur-search/spur/api"
)

// File.lines is packed by hand, so that a gateway
// allocates for each file and not for each line. It is any number of runs, so two
// may be joined end to end. Every number is a uvarint.
//
//	run   = count of lines, count of their ranges, line...
//	line  = number, offset, kind, 1 if truncated or 0, text, count of ranges, (start, end)..., texts before, texts after
//	kind  = 1 for a definition, the sign of a patch's line, or 0
//	texts = count, text...
//	text  = length, bytes

// Line is a matching line. It holds valid UTF-8.
type Line struct {
	Number, Offset uint32
	Text           []byte
	// Ranges holds the start and the end of each range.
	Ranges        []uint32
	Before, After [][]byte
	Definition    bool
	// Truncated says that the line goes on after Text.
	Truncated bool
	// Sign is set for a patch's line, which is no Definition.
	Sign byte
}

func (l *Line) kind() byte {
	if l.Definition {
		return 1
	}
	return l.Sign
}

// Weight is about the bytes that a line takes in memory or in an answer.
func (l *Line) Weight() int {
	const perLine, perBound, perText = 48, 8, 16
	weight := perLine + len(l.Text) + perBound*len(l.Ranges)
	for _, texts := range [][][]byte{l.Before, l.After} {
		for _, text := range texts {
			weight += perText + len(text)
		}
	}
	return weight
}

// packing holds scratch buffers, so that a result is allocated once and at its size.
var packing = sync.Pool{New: func() any { return new([]byte) }}

// PackLines returns File.lines, in memory of its own.
func PackLines(lines []Line) []byte {
	if len(lines) == 0 {
		return nil
	}
	ranges := 0
	for i := range lines {
		ranges += len(lines[i].Ranges) / 2
	}
	scratch := packing.Get().(*[]byte)
	defer packing.Put(scratch)
	b := appendNumber(appendNumber((*scratch)[:0], len(lines)), ranges)
	for i := range lines {
		line := &lines[i]
		b = appendNumber(appendNumber(b, line.Number), line.Offset)
		b = appendFlag(append(b, line.kind()), line.Truncated)
		b = appendText(b, line.Text)
		b = appendNumber(b, len(line.Ranges)/2)
		for _, bound := range line.Ranges {
			b = appendNumber(b, bound)
		}
		b = appendTexts(appendTexts(b, line.Before), line.After)
	}
	*scratch = b
	return slices.Clone(b)
}

func appendNumber[T int | uint32](b []byte, n T) []byte { return binary.AppendUvarint(b, uint64(n)) }

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendText(b, text []byte) []byte { return append(appendNumber(b, len(text)), text...) }

func appendTexts(b []byte, texts [][]byte) []byte {
	b = appendNumber(b, len(texts))
	for _, text := range texts {
		b = appendText(b, text)
	}
	return b
}

// UnpackLines gives File.lines its public form. The texts lie in packed, which must never change again.
// It overwrites spare, an earlier result that is no longer needed, or nil.
func UnpackLines(packed []byte, spare []api.Line) ([]api.Line, error) {
	u, lines := unpacker{packed: packed}, spare[:0]
	for u.at < len(packed) {
		count, rangeCount := u.count(), u.count()
		ranges := make([][2]int, 0, rangeCount)
		lines = slices.Grow(lines, count)
		for range count {
			line, first := api.Line{Number: u.number(), Offset: u.number()}, len(ranges)
			switch u.number() {
			case 1:
				line.Definition = true
			case '+':
				line.Sign = api.SignAdded
			case '-':
				line.Sign = api.SignRemoved
			}
			line.Truncated, line.Text = u.number() != 0, u.nextText()
			for range u.count() {
				ranges = append(ranges, [2]int{u.number(), u.number()})
			}
			line.Ranges, line.Before, line.After = slices.Clip(ranges[first:]), u.texts(), u.texts()
			lines = append(lines, line)
		}
	}
	if u.damaged {
		return nil, errors.New("a file's lines are malformed")
	}
	return lines, nil
}

// UnpackFound returns lines without context in the form that PackLines takes.
func UnpackFound(packed []byte) ([]Line, error) {
	public, err := UnpackLines(packed, nil)
	lines := make([]Line, len(public))
	for i, line := range public {
		lines[i] = Line{Number: uint32(line.Number), Offset: uint32(line.Offset), Text: []byte(line.Text), Definition: line.Definition, Truncated: line.Truncated}
		for _, bounds := range line.Ranges {
			lines[i].Ranges = append(lines[i].Ranges, uint32(bounds[0]), uint32(bounds[1]))
		}
	}
	return lines, err
}

// unpacker reads zeros once it has met damage.
type unpacker struct {
	packed  []byte
	at      int
	damaged bool
}

func (u *unpacker) fail() int {
	u.at, u.damaged = len(u.packed), true
	return 0
}

func (u *unpacker) number() int {
	n, size := binary.Uvarint(u.packed[u.at:])
	if size <= 0 || n >= 1<<31 {
		return u.fail()
	}
	u.at += size
	return int(n)
}

// count reads a number of things that each take a byte or more.
func (u *unpacker) count() int {
	if n := u.number(); n <= len(u.packed)-u.at {
		return n
	}
	return u.fail()
}

func (u *unpacker) nextText() string {
	length := u.count()
	text := u.packed[u.at:][:length]
	u.at += length
	return unsafe.String(unsafe.SliceData(text), length)
}

func (u *unpacker) texts() (list []string) {
	for count := u.count(); count > 0; count-- {
		list = append(slices.Grow(list, count), u.nextText())
	}
	return list
}

// Parts returns a file's first piece, and those of its later parts.
func (f *File) Parts() []*File { return append([]*File{f}, f.LaterParts...) }
