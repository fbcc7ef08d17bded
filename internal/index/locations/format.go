package locations

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime/debug"
	"strings"
	"unsafe"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/frame"
)

const (
	magic = "SPURLOC\x05" // the last byte is the version
	// align suits every row, so that tables are read in place.
	align       = 8
	checksumLen = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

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

// Diagnose adds segment.ErrDamaged to an error of Guard's if these runs are its cause. They
// were checked as they were read, but memory can go bad too, and that shows as an index out of range.
// So does a bug, for which no replica should be thrown away.
func (s Stack) Diagnose(err error) error {
	if errors.Is(err, errFault) {
		for _, r := range s {
			if damage := checkSum(r.data); damage != nil {
				return errors.Join(damage, err)
			}
		}
	}
	return err
}

// section is a table as bytes.
type section interface {
	bytes() []byte
	set(data []byte) bool
}

type rows[T any] struct{ table *[]T }

func sizeOf[T any]() int {
	var row T
	return int(unsafe.Sizeof(row))
}

// asRows views aligned bytes as rows, which hold no pointers.
func asRows[T any](data []byte) []T {
	if len(data) < sizeOf[T]() {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), len(data)/sizeOf[T]())
}

func (r rows[T]) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*r.table))), len(*r.table)*sizeOf[T]())
}

func (r rows[T]) set(data []byte) bool {
	*r.table = asRows[T](data)
	return len(data)%sizeOf[T]() == 0
}

// sections lists the tables in the file's order.
func (t *tables) sections() []section {
	return []section{
		rows[summary]{&t.summaries}, rows[blobRow]{&t.blobs}, rows[uint32]{&t.fanout}, rows[groupRow]{&t.groups},
		rows[eventRow]{&t.events}, rows[byte]{&t.paths}, rows[uint32]{&t.ranked}, rows[uint32]{&t.lines},
		rows[keyRow]{&t.keys}, rows[uint32]{&t.postings}, rows[byte]{&t.names}, rows[linguist.Attributes]{&t.attributes},
	}
}

// storedSections are those that the file has. Few have the checksums of long paths.
func (t *tables) storedSections() []section {
	if len(t.longSums) == 0 {
		return t.sections()
	}
	return append(t.sections(), rows[byte]{&t.longSums})
}

// pieces returns the file's bytes, without copying the tables.
func (t *tables) pieces() [][]byte {
	var padding [align]byte
	sections := t.storedSections()
	pieces := append(make([][]byte, 0, 3*len(sections)+2), []byte(magic))
	for _, s := range sections {
		data := s.bytes()
		pieces = append(pieces, binary.LittleEndian.AppendUint64(nil, uint64(len(data))), data, padding[:-len(data)&(align-1)])
	}
	var sum uint32
	for _, piece := range pieces {
		sum = crc32.Update(sum, castagnoli, piece)
	}
	return append(pieces, binary.LittleEndian.AppendUint32(nil, sum))
}

func checkSum(data []byte) error {
	end := len(data) - checksumLen
	if end < 0 || crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return damaged("bad checksum")
	}
	return nil
}

// parse reads a run in place, from aligned bytes whose checksum is good.
func parse(data []byte) (*Run, error) {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		return nil, errors.New("location files need a little-endian processor")
	}
	r := &Run{data: data}
	sections := r.sections()
	switch {
	case bytes.HasPrefix(data, []byte(magicV1)):
		sections = r.readAsV1()
	case bytes.HasPrefix(data, []byte(magicV2)):
		r.earlierVersion = 2
	case bytes.HasPrefix(data, []byte(magicV3)):
		r.earlierVersion = 3
	case bytes.HasPrefix(data, []byte(magicV4)):
		r.earlierVersion = 4
	case !bytes.HasPrefix(data, []byte(magic)):
		if _, err := frame.CutMagic(data, magic); errors.Is(err, release.ErrTooNew) {
			return nil, err
		}
		return nil, damaged("not a location file")
	}
	rest := data[len(magic):]
	for i, s := range append(sections, rows[byte]{&r.longSums}) {
		if i == len(sections) && len(rest) == checksumLen {
			break
		}
		if len(rest) < 8 {
			return nil, damaged("section %d is missing", i)
		}
		size := binary.LittleEndian.Uint64(rest)
		padded := (size + align - 1) &^ (align - 1)
		rest = rest[8:]
		if max(size, padded) > uint64(len(rest)) || !s.set(rest[:size]) {
			return nil, damaged("section %d has a bad length", i)
		}
		rest = rest[padded:]
	}
	if len(rest) != checksumLen || len(r.summaries) != 1 || len(r.blobs) == 0 || len(r.fanout) < 2 || len(r.groups) == 0 || len(r.keys) == 0 {
		return nil, damaged("the sections don't fit together")
	}
	r.summary = r.summaries[0]
	r.languages = strings.Split(string(r.names), "\n")
	r.findKinds()
	r.price = r.addUpPrice()
	r.fewPaths = r.newFewPaths()
	r.refs.Store(1)
	return r, nil
}
