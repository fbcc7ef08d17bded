package locations

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/planner"
)

// Label is a short hash of a language or of a file's extension, or stands for a property that ranks late. Those of extensions are part of a run's format.
type Label uint16

const (
	labelBits       = 12
	labelsOfOneKind = 1 << labelBits
	// AnyExtension is the label of a path with a newline, where $ may match before the end.
	AnyExtension Label = 2 * labelsOfOneKind
	// NoExtension is that of a name with no dot.
	NoExtension = AnyExtension + 1
	// The labels of labelledKinds follow.
	firstProperty = NoExtension + 1
	forkLabel     = firstProperty
	labelCount    = firstProperty + Label(len(labelledKinds))
)

// labelledKinds are the properties that have labels. A search for one would otherwise meet all better docs first.
var labelledKinds = [...]Kind{IsFork, IsTest, IsVendored, IsGenerated}

// PropertyLabel is not ok for a property that has none.
func PropertyLabel(property Kind) (_ Label, ok bool) {
	i := slices.Index(labelledKinds[:], property)
	return firstProperty + Label(i), i >= 0
}

// Labels are those of a location: its language's, its extension's, and those of its properties.
type Labels struct {
	extension Label
	// rest has the hash of the language, and above that a bit for each of labelledKinds.
	rest uint16
}

func (l Labels) language() Label { return labelsOfOneKind + Label(l.rest%labelsOfOneKind) }

// Has reports whether a label is among them.
func (l Labels) Has(label Label) bool {
	if label >= firstProperty {
		return l.rest>>(labelBits+label-firstProperty)&1 != 0
	}
	return label == l.extension || label == l.language()
}

// all yields each of them.
func (l Labels) all() iter.Seq[Label] {
	return func(yield func(Label) bool) {
		if !yield(l.language()) || !yield(l.extension) {
			return
		}
		for label := firstProperty; label < labelCount; label++ {
			if l.Has(label) && !yield(label) {
				return
			}
		}
	}
}

// ofGroup yields those that all events of the location's group share.
func (l Labels) ofGroup() iter.Seq[Label] {
	l.rest &^= 1 << (labelBits + forkLabel - firstProperty)
	return l.all()
}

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
	all := spans.labelsOfGroups(changed, ofBlob, buffer[:0])
	if spans.Tiers()&publicForks == 0 {
		return all
	}
	return append(all, LabelPeriod{forkLabel, spans.periodIn(publicForks)})
}

// labelsOfGroups is PublicLabels for those that go by the path.
func (spans Spans) labelsOfGroups(changed Span, ofBlob Period, all []LabelPeriod) []LabelPeriod {
	if only, ok := spans.onlyGroup(); ok {
		for label := range only.Labels().ofGroup() {
			all = append(all, LabelPeriod{label, ofBlob})
		}
		return all
	}
	all = spans.labelsTouchedBy(changed, all)
	undecided := len(all)
	for i, s := range slices.Backward(spans) {
		if s.tiers&^Private == 0 {
			continue
		}
		for group := range s.groups() {
			if undecided == 0 {
				return all
			}
			for label := range group.Labels().ofGroup() {
				at, isTouched := slices.BinarySearchFunc(all, label, compareLabel)
				if !isTouched || all[at].IsOpen() {
					continue
				}
				all[at].Period = all[at].withEventsIn(^Private, s.run, group.n, group.groupEnd(), spans[i+1:])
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
		for label := range classed.Labels().ofGroup() {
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
	language := e.run.languages[group.language]
	if language == "" { // Otherwise a search for a variant's language would meet every file that has none.
		language = linguist.OfVariant(filePath(e.row.repo, path))
	}
	labels, properties := Labels{extension, uint16(hashLabel(language))}, e.properties()
	for i, kind := range labelledKinds {
		if properties.has(kind) {
			labels.rest |= 1 << (labelBits + i)
		}
	}
	return labels
}

// labelSet has a bit for each label.
type labelSet [labelCount/64 + 1]uint64

// HasLabel reports whether a position with a property has one of some labels. The first call for a property reads all its positions.
func (x *Lists) HasLabel(property Kind, labels []Label) bool {
	set := x.run.origin.Lists.labelsByKind[property].Load()
	if set == nil {
		set = new(labelSet)
		for position := range x.With(property, 0).All() {
			for label := range x.run.At(position).Labels().all() {
				set[label/64] |= 1 << (label % 64)
			}
		}
		x.run.origin.Lists.labelsByKind[property].Store(set)
	}
	return slices.ContainsFunc(labels, func(label Label) bool { return set[label/64]>>(label%64)&1 != 0 })
}
