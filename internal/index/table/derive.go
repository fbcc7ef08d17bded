package table

import (
	"io"
	"iter"
	"runtime"
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
)

// Derive returns a table of so many rows, which lasts until the collector finds it unused. If it gets no disk.Residence, it is in a
// temporary file beside another. If that can't be written, it is in memory after all, so that a full disk stops nothing.
// So rows may be gone through twice.
func Derive[T any](beside disk.Path, count int, rows iter.Seq[T]) *Table[T] {
	size := int64(count) * int64(Size[T]())
	var residence disk.Residence
	isResident := beside == disk.InMemory
	if !isResident {
		residence, isResident = beside.Disk.Reside(size)
	}
	if !isResident {
		file, err := beside.Beside().Temporary(size, func(w io.Writer) error { return writeRows(w, rows) })
		if err == nil {
			t := new(InFile[T](file, 0, count))
			runtime.AddCleanup(t.stored, (*disk.File).Close, file)
			return t
		}
	}
	t := new(Table[T])
	if residence != (disk.Residence{}) {
		runtime.AddCleanup(t, disk.Residence.End, residence)
	}
	*t = Of(slices.AppendSeq(make([]T, 0, count), rows))
	return t
}

func writeRows[T any](w io.Writer, rows iter.Seq[T]) error {
	one := make([]T, 1)
	for row := range rows {
		one[0] = row
		if _, err := w.Write(Bytes(one)); err != nil {
			return err
		}
	}
	return nil
}
