// Package segment stores and indexes the text of blobs. This file fixes the
// exported names; the bodies follow.
package segment

import (
	"context"
	"errors"

	"github.com/spur-search/spur/internal/blob"
	"github.com/spur-search/spur/internal/search/planner"
)

// ErrDamaged marks a segment whose bytes are not those that were written.
var ErrDamaged = errors.New("damaged segment")

// Guard runs f and returns damage met inside it as an error.
func Guard(f func() error) error { return f() }

type (
	// Segment is an immutable sequence of docs.
	Segment struct{}
	// Writer builds a segment file.
	Writer struct{}
	// Query is a compiled plan.
	Query struct{}
	// Candidates iterates over the docs that may match.
	Candidates struct{}
)

func Build(docs []Doc) (*Segment, error)  { panic("unbuilt") }
func Create(path string) (*Writer, error) { panic("unbuilt") }
func (*Writer) Add(Doc) error             { panic("unbuilt") }
func (*Writer) Finish() (*Segment, error) { panic("unbuilt") }
func (*Writer) Abort()                    { panic("unbuilt") }
func Open(path string) (*Segment, error)  { panic("unbuilt") }
func Merge(ctx context.Context, path string, inputs []*Segment, order []Source) (*Segment, error) {
	panic("unbuilt")
}
func (*Segment) WriteFile(path string) error                 { panic("unbuilt") }
func (*Segment) Verify(ctx context.Context) error            { panic("unbuilt") }
func (*Segment) Retain()                                     { panic("unbuilt") }
func (*Segment) Release()                                    { panic("unbuilt") }
func (*Segment) Len() uint32                                 { panic("unbuilt") }
func (*Segment) Size() int64                                 { panic("unbuilt") }
func (*Segment) RawBytes() int64                             { panic("unbuilt") }
func (*Segment) TextBytes() int64                            { panic("unbuilt") }
func (*Segment) Key(doc uint32) Key                          { panic("unbuilt") }
func (*Segment) Info(doc uint32) Info                        { panic("unbuilt") }
func (*Segment) Find(id blob.ID) (uint32, bool)              { panic("unbuilt") }
func (*Segment) SeekKey(key Key) uint32                      { panic("unbuilt") }
func (*Segment) Blocks(doc uint32) (first, end uint32)       { panic("unbuilt") }
func (*Segment) FirstLine(block uint32) uint32               { panic("unbuilt") }
func (*Segment) AppendBlock(dst []byte, block uint32) []byte { panic("unbuilt") }
func (*Segment) AppendText(dst []byte, doc uint32) []byte    { panic("unbuilt") }
func Compile(plan *planner.Plan, multiline bool) *Query      { panic("unbuilt") }
func (*Segment) Candidates(q *Query) *Candidates             { panic("unbuilt") }
func (*Candidates) Seek(doc uint32) uint32                   { panic("unbuilt") }
func (*Candidates) Estimate() int                            { panic("unbuilt") }
func (*Candidates) Blocks() []uint32                         { panic("unbuilt") }
