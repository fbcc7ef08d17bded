package summary

import (
	"bytes"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// File is a blob at some of its locations.
type File struct {
	ID          blob.ID
	Text        []byte
	Definitions []segment.Definition
	Locations   []Location
}

// Location is what a rank depends on, beside the text.
type Location struct {
	Path     []byte
	Language string
	Tier     uint8
}

// Builder makes a Summary.
type Builder struct {
	summary Summary
	// names maps an entry without its place to the best place.
	names map[entry]place
	// grams collects those of a private summary, whose filter is sized at the end.
	grams        map[gramInFamily]struct{}
	folded, name []byte
	// recent spares the maps most repeats of a word or a gram.
	recent []recentKey
}

type recentKey struct {
	hash uint64
	best place
}

// isRepeat reports whether a key was lately added with a place that is as good.
func (b *Builder) isRepeat(hash uint64, own place) bool {
	slot := &b.recent[hash&uint64(len(b.recent)-1)]
	if slot.hash == hash && slot.best <= own {
		return true
	}
	*slot = recentKey{hash, own}
	return false
}

var asciiInWord = func() (table [utf8.RuneSelf]bool) {
	for letter := range table {
		table[letter] = query.InWord(rune(letter))
	}
	return table
}()

type gramInFamily struct {
	gram   uint64
	family int
}

const privateGram, privateBits = 6, 4

// NewPublic returns a builder for about so many bytes of public text. The number of distinct grams follows Heaps' law.
func NewPublic(textBytes int64) *Builder {
	keys := func(inOneGB, exponent float64) int {
		return int(inOneGB * math.Pow(float64(textBytes)/1e9, exponent))
	}
	b := newBuilder()
	b.summary.hasWords, b.recent = true, make([]recentKey, 1<<15)
	b.summary.filters = []filter{newFilter(8, 4, keys(25e6, 0.57)), newFilter(12, 3, keys(45e6, 0.73)), newFilter(16, 2, keys(50e6, 0.8))}
	return b
}

// NewPrivate returns a builder for the files of one reader list. It keeps less, since lists share no keys.
func NewPrivate() *Builder {
	b := newBuilder()
	b.grams, b.recent = map[gramInFamily]struct{}{}, make([]recentKey, 1<<12)
	return b
}

func newBuilder() *Builder {
	return &Builder{summary: Summary{byExtension: map[string]familySet{}}, names: map[entry]place{}}
}

// Add takes a file. Its text counts once for each language, at the best tier of that language.
func (b *Builder) Add(file File) {
	bestOfLanguage := map[string]place{}
	for _, at := range file.Locations {
		own := place(at.Tier)<<8 | place(idByte(file.ID))
		b.addPath(at.Path, familyOf(at.Language), own)
		if best, ok := bestOfLanguage[at.Language]; !ok || own < best {
			bestOfLanguage[at.Language] = own
		}
	}
	for language, best := range bestOfLanguage {
		family := familyOf(language)
		b.addGrams(file.Text, family)
		if b.summary.hasWords {
			b.addWords(file.Text, family, best)
		}
		for _, d := range file.Definitions {
			if d.Grammar != symbols.GrammarOf(language) {
				continue
			}
			r := minorDefinition
			if d.Kind.IsMajor() {
				r = majorDefinition
			}
			b.addName(file.Text[d.Start:d.End], r, family, best)
		}
	}
}

func (b *Builder) addPath(path []byte, family int, own place) {
	s := &b.summary
	if s.present>>family&1 == 0 || own < s.best[family] {
		s.best[family] = own
	}
	s.present |= 1 << family
	b.addGrams(path, family)
	s.byExtension[string(extensionOf(b.folded))] |= 1 << family
	base := path[bytes.LastIndexByte(path, '/')+1:]
	for end := 1; end <= len(base); end++ {
		if end == len(base) || base[end] == '.' {
			b.addName(base[:end], fileName, family, own)
		}
	}
}

func (b *Builder) addGrams(text []byte, family int) {
	b.folded = planner.Fold(b.folded[:0], text)
	eachPlainRun(b.folded, func(run []byte) {
		for i := range b.summary.filters {
			f := &b.summary.filters[i]
			for end := f.length; end <= len(run); end++ {
				f.add(hashGram(run[end-f.length:end]), family)
			}
		}
		for end := privateGram; b.grams != nil && end <= len(run); end++ {
			gram := hashGram(run[end-privateGram : end])
			if !b.isRepeat(gram+uint64(family), 0) {
				b.grams[gramInFamily{gram, family}] = struct{}{}
			}
		}
	})
}

func (b *Builder) addWords(text []byte, family int, own place) {
	start := 0
	for at := 0; at <= len(text); {
		if at < len(text) && text[at] < utf8.RuneSelf && asciiInWord[text[at]] {
			at++
			continue
		}
		letter, size := utf8.DecodeRune(text[at:])
		next := at + max(size, 1)
		if !query.InWord(letter) {
			isListed := at-start >= shortestWord && at-start <= 3*longestWord // Another case may take three times the bytes.
			if isListed && !b.isRepeat(xxhash.Sum64(text[start:at])+uint64(family), own) {
				b.addName(text[start:at], word, family, own)
			}
			start = next
		}
		at = next
	}
}

func (b *Builder) addName(name []byte, r role, family int, own place) {
	b.name = planner.Fold(b.name[:0], name)
	b.keepBest(newEntry(name, b.name, r)|entry(family)<<familyShift, own)
}

func (b *Builder) keepBest(key entry, own place) {
	if best, ok := b.names[key]; !ok || own < best {
		b.names[key] = own
	}
}

// Merge adds the files of another public builder for the same number of bytes.
func (b *Builder) Merge(other *Builder) {
	s, o := &b.summary, &other.summary
	for i, f := range o.filters {
		for at, bits := range f.words {
			s.filters[i].words[at] |= bits
		}
	}
	for key, own := range other.names {
		b.keepBest(key, own)
	}
	for family, own := range o.best {
		if o.present>>family&1 != 0 && (s.present>>family&1 == 0 || own < s.best[family]) {
			s.best[family] = own
		}
	}
	s.present |= o.present
	for extension, set := range o.byExtension {
		s.byExtension[extension] |= set
	}
}

// Finish ends the builder.
func (b *Builder) Finish() *Summary {
	s := b.summary
	if b.grams != nil {
		f := newFilter(privateGram, privateBits, len(b.grams))
		for key := range b.grams {
			f.add(key.gram, key.family)
		}
		s.filters = []filter{f}
	}
	s.names = make([]entry, 0, len(b.names))
	for key, best := range b.names {
		s.names = append(s.names, key|entry(best))
	}
	slices.Sort(s.names)
	return &s
}
