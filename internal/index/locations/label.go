package locations

import (
	"bytes"
	"cmp"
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
)

// Labels are those of a location: its language's and its extension's.
type Labels [2]Label

// LanguageLabel returns a language's label.
func LanguageLabel(name string) Label {
	return labelsOfOneKind + hashLabel(name)
}

func hashLabel[Text string | []byte](text Text) Label {
	var hash uint32
	for i := range len(text) {
		hash = (hash + uint32(text[i])) * 0x9e3779b1
	}
	return Label(hash >> (32 - labelBits))
}

// ExtensionLabel returns the label of what follows a path's last dot, in any case. It is not ok if the file's name has no dot.
func ExtensionLabel(path []byte) (label Label, ok bool) {
	if bytes.IndexByte(path, '\n') >= 0 {
		return AnyExtension, true
	}
	dot := len(path) - 1
	for dot >= 0 && path[dot] != '.' && path[dot] != '/' {
		dot--
	}
	if dot < 0 || path[dot] == '/' {
		return 0, false
	}
	var space [32]byte
	return hashLabel(planner.Fold(space[:0], path[dot:])), true
}

// LabelPeriod is the Period of a blob's public locations that have a label.
type LabelPeriod struct {
	Label Label
	Period
}

// PublicLabels returns one for each label that a span's events may have given the blob, or taken from it. The span is one of the
// spans, and ofBlob is their PublicPeriod. It reuses buffer's memory, and reads the others only until it has found each label to be live.
func (spans Spans) PublicLabels(changed Span, ofBlob Period, buffer []LabelPeriod) []LabelPeriod {
	if only, ok := spans.onlyGroup(); ok {
		labels := only.Labels()
		return append(buffer[:0], LabelPeriod{labels[0], ofBlob}, LabelPeriod{labels[1], ofBlob})
	}
	all := spans.labelsTouchedBy(changed, buffer[:0])
	undecided := len(all)
	for i, s := range slices.Backward(spans) {
		if s.tiers&^Private == 0 {
			continue
		}
		for group := range s.groups() {
			if undecided == 0 {
				return all
			}
			for _, label := range group.Labels() {
				at, isTouched := slices.BinarySearchFunc(all, label, compareLabel)
				if !isTouched || all[at].IsOpen() {
					continue
				}
				all[at].Period = all[at].withPublic(s.run, group.n, group.groupEnd(), spans[i+1:])
				if all[at].IsOpen() {
					undecided--
				}
			}
		}
	}
	return all
}

// onlyGroup returns an event with the blob's class, if all of its events have one path and the same attributes, as most blobs' do.
func (spans Spans) onlyGroup() (classed Ref, ok bool) {
	for i, s := range spans {
		first := s.run.event(s.first)
		if first.groupEnd() != s.end || i > 0 && compareGroups(first, spans[0].run.event(spans[0].first)) != 0 {
			return Ref{}, false
		}
		if first.group().flags&classified != 0 {
			classed, ok = first, true
		}
	}
	return classed, ok
}

func compareLabel(p LabelPeriod, label Label) int { return cmp.Compare(p.Label, label) }

// labelsTouchedBy adds those of a span's groups to a sorted list. A group of tombstones has its language in an older run.
func (spans Spans) labelsTouchedBy(s Span, all []LabelPeriod) []LabelPeriod {
	var buffer PathBuffer
	for group := range s.groups() {
		classed := group
		if group.group().flags&classified == 0 {
			classed, _ = spans.classed(group.groupKey(&buffer))
		}
		if classed.run == nil {
			continue
		}
		for _, label := range classed.Labels() {
			if at, found := slices.BinarySearchFunc(all, label, compareLabel); !found {
				all = slices.Insert(all, at, LabelPeriod{label, never})
			}
		}
	}
	return all
}

// Labels returns the location's.
func (e Ref) Labels() Labels {
	var buffer PathBuffer
	group, path := e.run.groupAndPath(e.row.group, buffer[:])
	extension, ok := ExtensionLabel(path)
	if !ok {
		extension = NoExtension
	}
	return Labels{LanguageLabel(e.run.languages[group.language]), extension}
}

// labelSet has a bit for each label.
type labelSet [NoExtension/64 + 1]uint64

// HasLabel reports whether a position with a property has one of some labels. The first call for a property reads all its positions.
func (x *Lists) HasLabel(property Kind, labels []Label) bool {
	set := x.labelsByKind[property].Load()
	if set == nil {
		set = new(labelSet)
		for position := range x.With(property, 0).All() {
			for _, label := range x.run.At(position).Labels() {
				set[label/64] |= 1 << (label % 64)
			}
		}
		x.labelsByKind[property].Store(set)
	}
	return slices.ContainsFunc(labels, func(label Label) bool { return set[label/64]>>(label%64)&1 != 0 })
}
