// Package prefetch asks the processor to bring memory into its cache, and doesn't wait for it.
//
// A search reads a few bytes in each of many places that nothing has touched for a while. One such read takes as
// long as a thousand instructions, but the processor can have dozens under way. So code that knows where it will read
// says so early. That is only advice: it changes no result, and an address that is no longer mapped does no harm.
package prefetch

import "unsafe"

// lineSize is the unit of the processor's cache.
const lineSize = 64

// Value asks for all of a value.
func Value[T any](value *T) { Range(uintptr(unsafe.Pointer(value)), int(unsafe.Sizeof(*value))) }

// Slice asks for all of some values.
func Slice[T any](values []T) {
	var value T
	Range(Address(values), len(values)*int(unsafe.Sizeof(value)))
}

// Address returns where some values begin, for one who can't hold on to them until Range.
func Address[T any](values []T) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(values))) }

// Range asks for so many bytes from an address on.
func Range(address uintptr, size int) {
	if size > 0 {
		lines(address&^(lineSize-1), address+uintptr(size))
	}
}
