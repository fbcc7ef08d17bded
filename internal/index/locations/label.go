package locations

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/search/planner"
)

// Label is a short hash of a language or of a file's extension. Those of extensions are part of a run's format.
type Label uint16

const (
	labelBits       = 12
	labelsOfOneKind = 1 << labelBits
	// AnyExtension is the label of a path with a newline, where $ may match before the end.
	AnyExtension Label = 2 * labelsOfOneKind
	// NoExtension is that of a name with no dot.
	NoExtension = AnyExtension + 1
	// LabelsOfLocation counts those of a location: its language's and its extension's.
	LabelsOfLocation = 2
)

// LanguageLabel returns a language's label.
func LanguageLabel(name string) Label {
	return labelsOfOneKind + hashLabel([]byte(name))
}

func hashLabel(text []byte) Label {
	var hash uint32
	for _, b := range text {
		hash = (hash + uint32(b)) * 0x9e3779b1
	}
	return Label(hash >> (32 - labelBits))
}

// ExtensionLabel returns the label of what follows a path's last dot, in any case. It is not ok if the file's name has no dot.
func ExtensionLabel(path []byte) (label Label, ok bool) {
	if bytes.IndexByte(path, '\n') >= 0 {
		return AnyExtension, true
	}
	dot := bytes.LastIndexAny(path, "./")
	if dot < 0 || path[dot] == '/' {
		return 0, false
	}
	var space [32]byte
	return hashLabel(planner.Fold(space[:0], path[dot:])), true
}

// WithExtension returns the positions whose path has a label.
func (r *Run) WithExtension(label Label) List { return r.With(byExtension, uint32(label)) }

// AppendLabels appends the labels of each of the blob's groups that has more than tombstones. They may repeat.
func (spans Spans) AppendLabels(dst []Label) []Label {
	for _, s := range spans {
		for e := (Ref{s.run, s.first}); e.n < s.end; e.n = e.groupEnd() {
			if e.group().flags&classified != 0 {
				labels := e.Labels()
				dst = append(dst, labels[:]...)
			}
		}
	}
	return dst
}

// Labels returns the location's.
func (e Ref) Labels() [LabelsOfLocation]Label {
	extension, ok := ExtensionLabel(e.Path())
	if !ok {
		extension = NoExtension
	}
	return [...]Label{LanguageLabel(e.Language()), extension}
}

// labelSet has a bit for each label.
type labelSet [NoExtension/64 + 1]uint64

// HasLabel reports whether a position with a property has one of some labels. The first call for a property reads all its positions.
func (r *Run) HasLabel(property Kind, labels []Label) bool {
	set := r.labelsByKind[property].Load()
	if set == nil {
		set = new(labelSet)
		for _, position := range r.With(property, 0) {
			for _, label := range r.At(position).Labels() {
				set[label/64] |= 1 << (label % 64)
			}
		}
		r.labelsByKind[property].Store(set)
	}
	return slices.ContainsFunc(labels, func(label Label) bool { return set[label/64]>>(label%64)&1 != 0 })
}
