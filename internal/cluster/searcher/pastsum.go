package searcher

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/wire"
)

// A pastSum holds at most pastMemory, where a file and a distinct line take so much besides their texts.
const pastMemory, perPastFile, perPastLine, perPastRange = 32 << 20, 512, 256, 16

// pastSum is the ExportOutput of a query with rev:at.time. It takes patches in any order, and keeps for each file how
// often each matching line was added, less how often it was removed. A long line is known by its window, which depends on that line alone.
type pastSum struct {
	files map[pastKey]*pastFile
	// file and place are those of the patch that is being added.
	file  *pastFile
	place uint32
	// changes counts the lines so far, and size is the memory that the files take.
	changes, size int
	isCut         bool
}

func newPastSum() *pastSum { return &pastSum{files: map[pastKey]*pastFile{}} }

type pastKey struct {
	repo uint32
	path string
}

type pastFile struct {
	repo *wire.RepoName
	// order is its repository's name at the snapshot and its path, so no rename moves it between pages.
	order    string
	language string
	// head is of its last patch that matches, whose place it has.
	head  api.ExportFile
	place uint32
	lines map[pastText]*pastLine
}

type pastText struct {
	text      string
	offset    int
	truncated bool
}

type pastLine struct {
	line   api.Line
	copies int
	// place and number say where it was last added, which orders a file's lines about as they stood.
	place  uint32
	number int
}

// turnTo implements locatedOutput.
func (s *pastSum) turnTo(at *wire.Location, repo *wire.RepoName) {
	key := pastKey{at.Repo, string(patch.Path(at.Path))}
	s.file, s.place = s.files[key], patch.CommitOf(at.Path).Place
	if s.file == nil {
		order := strings.ToLower(cmp.Or(repo.FormerName, repo.Name)) + "\x00" + key.path
		s.file = &pastFile{repo: repo, order: order, language: at.Language, lines: map[pastText]*pastLine{}}
		s.files[key] = s.file
		s.size += perPastFile + 3*len(order)
	}
}

// BeginFile implements ExportOutput.
func (s *pastSum) BeginFile(_ uint32, head *api.ExportFile) {
	if s.place > s.file.place {
		s.file.head, s.file.place = *head, s.place
		s.file.head.Blob, s.file.head.Mainline = "", nil
	}
}

// AddLine implements ExportOutput.
func (s *pastSum) AddLine(line *api.Line) {
	s.changes++
	if s.Flush() != nil {
		return
	}
	key := pastText{line.Text, line.Offset, line.Truncated}
	known := s.file.lines[key]
	if known == nil {
		key.text = strings.Clone(key.text)
		known = &pastLine{line: api.Line{Text: key.text, Offset: line.Offset, Truncated: line.Truncated, Ranges: slices.Clone(line.Ranges)}}
		s.file.lines[key] = known
		s.size += perPastLine + len(key.text) + perPastRange*len(line.Ranges)
	}
	if line.Sign == api.SignRemoved {
		known.copies--
		return
	}
	known.copies++
	if s.place > known.place {
		known.place, known.number = s.place, line.Number
	}
}

// EndFile implements ExportOutput.
func (s *pastSum) EndFile(head *api.ExportFile) error {
	s.isCut = s.isCut || head.MoreLines
	return s.Flush()
}

// Flush implements ExportOutput.
func (s *pastSum) Flush() error {
	if s.changes > api.MaxPastChanges || s.size > pastMemory {
		return api.Errorf(api.CodeTooBroad, narrowing, "rev:at.time adds up at most %d changed lines that match, of %d MiB", api.MaxPastChanges, pastMemory>>20)
	}
	return nil
}

// DropLost implements ExportOutput. Nothing has been sent while the sum is made.
func (s *pastSum) DropLost(func(*roaring.Bitmap) (*roaring.Bitmap, error)) {}

// sorted returns the files that have a line left, in order.
func (s *pastSum) sorted() []*pastFile {
	for _, file := range s.files {
		maps.DeleteFunc(file.lines, func(_ pastText, line *pastLine) bool { return line.copies <= 0 })
	}
	maps.DeleteFunc(s.files, func(_ pastKey, file *pastFile) bool { return len(file.lines) == 0 })
	return slices.SortedFunc(maps.Values(s.files), func(a, b *pastFile) int { return strings.Compare(a.order, b.order) })
}

// each yields the file's lines, each as often as the file had it.
func (f *pastFile) each(yield func(*api.Line) bool) {
	lines := slices.SortedFunc(maps.Values(f.lines), func(a, b *pastLine) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.place, b.place))
	})
	for _, known := range lines {
		for range known.copies {
			if !yield(&known.line) {
				return
			}
		}
	}
}
