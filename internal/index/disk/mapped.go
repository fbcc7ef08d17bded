package disk

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// This is the other way to check each use: on a Disk with no Cache, a file is mapped, and every
// read copies its pages and checks the copy. It is here to be measured.

func (r *Raw) mapped(sums *Checksums) *File {
	data, err := unix.Mmap(int(r.file.(vfsFile).Fd()), 0, int(r.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	_ = unix.Madvise(data, unix.MADV_RANDOM) // Only advice.
	return &File{raw: r, sums: sums, mapping: data}
}

// Mapped says whether the file is mapped.
func (f *File) Mapped() bool { return f.mapping != nil }

// CopyUnchecked fills dst from a mapped file, for a caller that has a checksum of its own.
func (f *File) CopyUnchecked(dst []byte, at int64) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = f.raw.Damaged("%v", cause)
		}
	}()
	copy(dst, f.mapping[at:])
	return nil
}

func (f *File) readMapped(dst []byte, at int64) error {
	buffer := readBuffers.Get().(*[maxRead]byte)
	defer readBuffers.Put(buffer)
	for len(dst) > 0 {
		start := at - at%PageSize
		page := buffer[:min(PageSize, f.sums.body-start)]
		if err := f.CopyUnchecked(page, start); err != nil {
			return err
		}
		if _, bad := f.sums.firstBad(page, start); bad {
			return f.raw.Damaged("bad checksum for the page at %d", start)
		}
		n := copy(dst, page[at-start:])
		dst, at = dst[n:], at+int64(n)
	}
	return nil
}
