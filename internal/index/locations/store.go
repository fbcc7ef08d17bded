package locations

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// store is the builder's last pass. It makes a run of the tables, in a new file or in memory. It leaves no file if it fails.
func (b *builder) store(base disk.Path) (*Run, error) {
	if base == disk.InMemory {
		measured := output{isDryRun: true}
		b.writeTo(&measured)
		memory := disk.Allocate(int(measured.size))
		b.writeTo(&output{data: memory.Bytes[:0], pacer: b.pacer, spill: b.spill})
		return newRun(filesIn(memory), base)
	}
	const bufferBytes = 256 << 10
	path, out := base.WithExt(Ext), output{pacer: b.pacer, spill: b.spill}
	err := path.WriteWith(func(file io.Writer) error {
		out.file = bufio.NewWriterSize(file, bufferBytes)
		return segment.Guard(func() error {
			b.writeTo(&out)
			return out.file.Flush()
		})
	})
	if err != nil {
		return nil, err
	}
	r, err := openTables(base, b.pacer)
	if err == nil && !r.Files.checksums.EndsWith(out.number[:disk.SumLen]) {
		r.Release()
		err = path.Damaged("it is not the file that was just written")
	}
	if err != nil {
		path.Remove()
		return nil, err
	}
	return r, nil
}

// writeTo gives the sections in the order of tables.sections.
func (b *builder) writeTo(out *output) {
	x := &b.indexer
	out.write(magicBytes)
	out.section(table.Bytes([]summary{b.summary}))
	writeStream(out, &b.blobs)
	writeStream(out, &b.fanout)
	writeStream(out, &b.groups)
	writeStream(out, &b.events)
	writeStream(out, &b.paths)
	writeStream(out, &x.ranked)
	writeStream(out, &x.lines)
	writeStream(out, &x.keys)
	writeStream(out, &x.postings)
	out.section(b.names)
	out.section(table.Bytes(b.attributes))
	if x.sieve.Len()+b.dates.Len()+b.arrivals.Len() > 0 {
		out.section(nil)
		writeStream(out, &x.sieve)
	}
	if b.dates.Len()+b.arrivals.Len() > 0 {
		writeStream(out, &b.dates)
	}
	if b.arrivals.Len() > 0 {
		writeStream(out, &b.arrivals)
	}
	binary.LittleEndian.PutUint32(out.number[:], out.sum)
	out.write(out.number[:disk.SumLen])
}

var magicBytes, padding = []byte(magic), make([]byte, align)

// output takes a file's bytes. They go to file, whose Flush returns any error, or if that is nil to data.
type output struct {
	file *bufio.Writer
	data []byte
	// isDryRun means that it only counts them.
	isDryRun bool
	pacer    *sched.Pacer
	spill    *table.Spill

	size int64
	sum  uint32
	// number has the last number that was written.
	number [8]byte
}

func (o *output) write(data []byte) {
	o.size += int64(len(data))
	if o.isDryRun {
		return
	}
	o.pacer.Did(time.Duration(len(data)) * time.Nanosecond)
	o.sum = disk.ExtendChecksum(o.sum, data)
	if o.file == nil {
		o.data = append(o.data, data...)
	} else {
		_, _ = o.file.Write(data)
	}
}

func (o *output) startSection(size int) {
	binary.LittleEndian.PutUint64(o.number[:], uint64(size))
	o.write(o.number[:])
}

func (o *output) endSection() { o.write(padding[:padded(o.size)-o.size]) }

func (o *output) section(data []byte) {
	o.startSection(len(data))
	o.write(data)
	o.endSection()
}

func writeStream[T any](o *output, rows *table.Stream[T]) {
	o.startSection(rows.Len() * table.Size[T]())
	for chunk := range rows.Chunks(o.spill) {
		o.write(table.Bytes(chunk))
	}
	o.endSection()
}
