package disk

import "slices"

// A search that misses the cache waits for a read. If the cache grows for that, it also waits for 2 MB of new memory,
// which takes 5 ms in a virtual machine whose host has yet to supply it. Searches soon read most of a small file.
// So while all of the process's files fit in the cache, upkeep reads the small ones whole.
const (
	// A file under leastFilled costs searches few reads, and one over mostFilled has much that none may want.
	leastFilled, mostFilled = 1 << 20, 64 << 20
)

// IsWorthFilling reports whether Fill would read anything.
func (f *File) IsWorthFilling() bool {
	if f.sums.body < leastFilled || f.sums.body > mostFilled || f.cache.Outgrown() {
		return false
	}
	for page := range int64(len(f.slots)) {
		if !f.isCached(page) {
			return true
		}
	}
	return false
}

// Fill reads the rest of a file into the cache, for as long as the process's files fit there. It calls pause before each read.
func (f *File) Fill(pause func() error) error {
	missing := slices.Repeat(pageSet{0xff}, len(f.slots)/8+1)
	for page := range int64(len(f.slots)) {
		if f.isCached(page) {
			missing[page/8] &^= 1 << (page % 8)
		}
	}
	for _, read := range f.warmReads(missing) {
		if err := pause(); err != nil || f.cache.Outgrown() {
			return err
		}
		if err := read.run(); err != nil {
			return err
		}
	}
	return nil
}
