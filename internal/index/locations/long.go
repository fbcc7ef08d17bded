package locations

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

// longPaths is the file in which versions 4 and 5 kept paths of over 256 bytes. The table of paths has only where each lies.
type longPaths struct{ file *disk.File }

func openLongPaths(path disk.Path, pageSums []byte) (*longPaths, error) {
	raw, err := path.OpenRaw()
	if err != nil {
		return nil, err
	}
	if disk.PagesIn(raw.Size)*disk.SumLen != int64(len(pageSums)) {
		return nil, errors.Join(path.Damaged("it has another size than its run says"), raw.Close())
	}
	return &longPaths{raw.Checked(disk.NewChecksums(raw.Size, bytes.Clone(pageSums), nil))}, nil
}

// read takes a path's offset and length, packed in 8 bytes. It must be called inside Guard.
func (l *longPaths) read(place []byte) []byte {
	// readBytes are read for a miss, since merges and scans go through the file in order.
	const lengthBits, readBytes = 24, 8 * disk.PageSize
	packed := binary.LittleEndian.Uint64(place)
	at, path := int64(packed>>lengthBits), make([]byte, packed%(1<<lengthBits))
	segment.Must(l.file.Read(path, at, disk.Span{From: at, To: at + readBytes}, nil))
	return path
}

// size is zero for nil.
func (l *longPaths) size() int64 {
	if l == nil {
		return 0
	}
	return l.file.Checksums().Size()
}

// close does nothing for nil.
func (l *longPaths) close() {
	if l != nil {
		l.file.Close()
	}
}
