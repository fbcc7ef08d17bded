package locations

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/frame"
)

const (
	magic = "SPURLOC\x06" // the last byte is the version
	// align suits every row, so that tables in memory are read in place.
	align = 8
	// requiredSections are in every file of version 2 or later. A file may end before any of the rest, which are then empty.
	requiredSections = 12
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: locations: %s", segment.ErrDamaged, fmt.Sprintf(format, args...))
}

// errFault marks a panic, which may or may not come from damage.
var errFault = errors.New("fault")

// Guard runs f, which reads runs or segments. It returns the damage that f meets, and any
// panic, as an error. Pass that to Stack.Diagnose.
func Guard(f func() error) (err error) {
	defer func() {
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("%w: %v\n%s", errFault, cause, debug.Stack())
		}
	}()
	return segment.Guard(f)
}

// Diagnose adds segment.ErrDamaged to an error of Guard's if these runs are its cause. Those in memory
// were checked as they were read, but memory can go bad too, and that shows as an index out of range.
// So does a bug, for which no replica should be thrown away.
func (s Stack) Diagnose(err error) error {
	if errors.Is(err, errFault) {
		for _, r := range s {
			if damage := r.Files.checkMemory(); damage != nil {
				return errors.Join(damage, err)
			}
		}
	}
	return err
}

// tables are a run's sections. Those marked * end with a sentinel.
type tables struct {
	summaries  table.Table[summary] // exactly one
	blobs      table.Table[blobRow] // *
	fanout     table.Table[uint32]  // * the first blob whose id has these leading bits
	groups     table.Table[groupRow]
	events     table.Table[eventRow]
	paths      table.Table[byte]
	ranked     table.Table[uint32] // the event at each position
	lines      table.Table[uint32] // * the first position of each line of the index of paths
	keys       table.Table[keyRow] // *
	postings   table.Table[uint32]
	names      table.Table[byte]                // of languages, each followed by a newline
	attributes table.Table[linguist.Attributes] // each value that a group has; the first is zero
	longSums   table.Table[byte]                // only in versions 4 and 5: see longPaths
	sieve      table.Table[uint64]              // the segment.SieveBlocks of the private postings by reader list
	dates      table.Table[date.Date]           // of each event; empty if none has one
	arrivals   table.Table[uint64]              // likewise, each Event.Arrived
}

// section is one of the tables, whatever its rows.
type section interface {
	// set reports whether the size is that of some rows.
	set(from *Files, at, size int64) bool
	pager
}

type rows[T any] struct{ *table.Table[T] }

func (r rows[T]) set(from *Files, at, size int64) bool {
	*r.Table = tableIn[T](from, at, size)
	return size%int64(table.Size[T]()) == 0
}

// sections lists the tables in the file's order.
func (t *tables) sections() []section {
	return []section{
		rows[summary]{&t.summaries}, rows[blobRow]{&t.blobs}, rows[uint32]{&t.fanout}, rows[groupRow]{&t.groups},
		rows[eventRow]{&t.events}, rows[byte]{&t.paths}, rows[uint32]{&t.ranked}, rows[uint32]{&t.lines},
		rows[keyRow]{&t.keys}, rows[uint32]{&t.postings}, rows[byte]{&t.names}, rows[linguist.Attributes]{&t.attributes},
		rows[byte]{&t.longSums}, rows[uint64]{&t.sieve}, rows[date.Date]{&t.dates}, rows[uint64]{&t.arrivals},
	}
}

// whole returns all of a table that is small.
func whole[T any](t *table.Table[T]) []T { return t.Slice(0, t.Len(), nil) }

func padded(size int64) int64 { return (size + align - 1) &^ (align - 1) }

// parse finds the tables in the run's Files, whose checksum is good. It must be called inside Guard.
func (r *Run) parse() error {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		return errors.New("location files need a little-endian processor")
	}
	body := tableIn[byte](&r.Files, 0, max(0, r.Files.tableBytes()-disk.SumLen))
	sections, required, err := r.sectionsFor(body.Slice(0, min(len(magic), body.Len()), nil))
	if err != nil {
		return err
	}
	at, end := int64(len(magic)), int64(body.Len())
	for i, s := range sections {
		if i >= required && at == end {
			break
		}
		if end-at < 8 {
			return damaged("section %d is missing", i)
		}
		size := int64(binary.LittleEndian.Uint64(body.Slice(int(at), int(at+8), nil)))
		at += 8
		if size < 0 || size > end-at || padded(size) > end-at || !s.set(&r.Files, at, size) {
			return damaged("section %d has a bad length", i)
		}
		at += padded(size)
	}
	fits := func(rows int) bool { return rows == 0 || rows == r.Len() }
	if at != end || !fits(r.dates.Len()) || !fits(r.arrivals.Len()) || r.summaries.Len() != 1 || r.blobs.Len() == 0 || r.fanout.Len() < 2 || r.groups.Len() == 0 || r.keys.Len() == 0 {
		return damaged("the sections don't fit together")
	}
	r.summary, r.attributeValues = r.summaries.At(0), whole(&r.attributes)
	r.languages = strings.Split(string(whole(&r.names)), "\n")
	if r.Len() > 0 {
		r.holding = holdingOf(r.events.At(0).repo)
	}
	r.Lists.init(r)
	r.Paths.init(r)
	r.refs.Store(1)
	return nil
}

// sectionsFor returns those of the version that a file's first bytes name, and how many of them it must have.
func (r *Run) sectionsFor(head []byte) (sections []section, required int, err error) {
	switch string(head) {
	case magicV1:
		sections = r.readAsV1()
		return sections, len(sections), nil
	case magicV2, magicV3, magicV4:
		r.earlierVersion = int(head[len(head)-1])
	case magicV5, magic:
	default:
		if _, err := frame.CutMagic(head, magic); errors.Is(err, release.ErrTooNew) {
			return nil, 0, err
		}
		return nil, 0, damaged("not a location file")
	}
	return r.sections(), requiredSections, nil
}
