package wire

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Withholds reports whether a search must leave a repository out, whatever its readers are.
func (v *View) Withholds(repo uint32) bool {
	_, found := slices.BinarySearch(v.Withheld, repo)
	return found
}

// WithCallers returns a view that shares every other field with v.
func (v *View) WithCallers(reader, ranker *Caller) *View {
	other := &View{}
	v.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		other.ProtoReflect().Set(field, value)
		return true
	})
	other.Reader, other.Ranker = reader, ranker
	return other
}
