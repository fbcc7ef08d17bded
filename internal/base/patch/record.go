package patch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/internal/base/date"
)

// RecordFormat is the first format of a cluster whose keys have records.
const RecordFormat = 8

const (
	// maxKeyBytes is the longest path that a tree takes.
	maxKeyBytes = 4096
	// base is that of the numbers in a record.
	base = 36
)

// Record is all that a patch's key says besides its path. It lets a patch arrive once: when a push replaces a patch with one that makes
// the same change, the new key keeps the old one's First, Push and arrival. A key from before RecordFormat has only its Commit.
type Record struct {
	Commit Commit
	// First is Commit, until the patch is handed on. Then it is what HandedOn has made of the commit with which it arrived.
	First Commit
	// Push is the number of the history's push that brought it, or 0 if that came before RecordFormat.
	Push uint64
	// Change is its text's, or 0 if the push only named its blob.
	Change uint64
	// Arrived is the epoch that published Push, once the patch has been handed on. Until then it is 0, and the location has that epoch.
	Arrived uint64
	// Repeats is set for a merge's patch whose lines, but for Own, are in the patches of the commits that it merged. It is the earliest of their dates.
	Repeats date.Date
	Own     Lines
}

// OnlyRepeats reports a merge's patch that has no line of its own.
func (r Record) OnlyRepeats() bool { return r.Repeats != date.Unknown && r.Own == "" }

// Lines is some of a patch's, as ranges of their numbers. Those of removed lines are negative.
type Lines string

// LinesOf takes the two ends of each range.
func LinesOf(ranges [][2]int32) Lines {
	var ends []string
	for _, r := range ranges {
		ends = append(ends, strconv.FormatInt(int64(min(r[0], r[1])), base), strconv.FormatInt(int64(max(r[0], r[1])), base))
	}
	return Lines(strings.Join(ends, " "))
}

// Has reports whether a line is among them.
func (l Lines) Has(number int64) bool {
	for ends := range slices.Chunk(strings.Fields(string(l)), 2) {
		first, _ := strconv.ParseInt(ends[0], base, 64) // Only this package writes them.
		last, _ := strconv.ParseInt(ends[1], base, 64)
		if first <= number && number <= last {
			return true
		}
	}
	return false
}

// Key returns the key of the patch at a path. If the id and the path are both very long, it leaves out First, and what a merge repeats.
func (r Record) Key(path []byte) []byte {
	key := r.appendTo(nil)
	if len(key)+len("/")+len(path) > maxKeyBytes {
		r.First, r.Repeats, r.Own = r.Commit, date.Unknown, ""
		key = r.appendTo(nil)
	}
	return fmt.Appendf(key, "/%s", path)
}

func (r Record) appendTo(key []byte) []byte {
	key = r.Commit.appendTo(key)
	if r == (Record{Commit: r.Commit, First: r.Commit}) {
		return key
	}
	for _, number := range []uint64{r.Push, r.Change, r.Arrived, uint64(r.Repeats)} {
		key = append(key, separator...)
		if number != 0 {
			key = strconv.AppendUint(key, number, base)
		}
	}
	key = append(key, separator...)
	if r.First != r.Commit {
		key = r.First.appendTo(key)
	}
	return bytes.TrimRight(append(key, separator+r.Own...), separator)
}

// RecordOf returns that of a patch's key.
func RecordOf(key []byte) Record {
	const fields = 7
	head, _, _ := bytes.Cut(key, []byte("/"))
	var parts [fields][]byte
	for i := range parts {
		parts[i], head, _ = bytes.Cut(head, []byte(separator))
	}
	commit := parseCommit(parts[0])
	return Record{
		Commit: commit, Push: parseNumber(parts[1]), Change: parseNumber(parts[2]), Arrived: parseNumber(parts[3]),
		Repeats: date.Date(parseNumber(parts[4])), First: cmp.Or(parseCommit(parts[5]), commit), Own: Lines(parts[6]),
	}
}

func parseNumber(digits []byte) uint64 {
	if len(digits) == 0 {
		return 0
	}
	number, _ := strconv.ParseUint(string(digits), base, 64) // Only this package writes them.
	return number
}

// Arrival returns the epoch at which the patch arrived, given the one that published its location.
func (r Record) Arrival(published uint64) uint64 { return min(cmp.Or(r.Arrived, published), published) }

// hashed begins an ID that is a hash of a commit's. It sorts after any of git's.
const hashed = "~"

// Origin returns what decides the place of the patch's event within an epoch. Cursors hold that, and a host may serve a
// purged commit to whoever knows its id. So the ID is a hash, except in a key from before RecordFormat.
func (r Record) Origin() Commit {
	if r.First == r.Commit && r.Push != 0 {
		r.First.ID = hashed + digest([]byte(r.First.ID))[:16]
	}
	return r.First
}

// HandedOn returns First for a patch that continues this one, which is to a path in a history.
func (r Record) HandedOn(history uint32, path []byte) Commit {
	if r.First == r.Commit && r.Push == 0 {
		r.First.ID = hashed + r.EarlierID(history, path)
	}
	return r.Origin()
}

// EarlierID returns the id of the event of a patch that arrived before RecordFormat.
func (r Record) EarlierID(history uint32, path []byte) string {
	if r.First != r.Commit {
		return strings.TrimPrefix(r.First.ID, hashed)
	}
	return digest(fmt.Appendf(binary.BigEndian.AppendUint32(nil, history), "%s/%s", r.Commit.ID, path))
}

// EventID returns that of any later patch's. It takes its repository's number, since a history's is used
// again, and the generation in which it arrived, since a recovery gives the numbers of repositories and pushes anew.
func (r Record) EventID(repo uint32, generation uint64, path []byte) string {
	return digest(fmt.Appendf(nil, "%d %d %d %s/%s", repo, generation, r.Push, r.Origin().ID, path))
}

func digest(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:16])
}

// Change identifies the lines that a patch adds and removes, wherever in the file they are. It is never 0.
func Change(text []byte) uint64 {
	sum := sha256.New()
	for line := range bytes.Lines(text) {
		if _, isChanged := Signs(0).Text(line); isChanged {
			sum.Write(line)
		}
	}
	return max(1, binary.BigEndian.Uint64(sum.Sum(nil)))
}

// Stub stands for a patch that one part of a long push has displaced, and that a later part may bring back.
// It has none of the patch's text or path, no query matches it, and the last part removes it.
type Stub struct {
	Record
	// Path and Blob are hashes.
	Path, Blob uint64
}

const stubPrefix = string(mark) + separator

// Key returns the key of the stub's file.
func (s Stub) Key() []byte {
	return s.appendTo(fmt.Appendf(nil, "%s%x %x/", stubPrefix, s.Path, s.Blob))
}

// Text returns that file's content, which spreads stubs over the shards.
func (s Stub) Text() []byte { return fmt.Appendf(nil, "@@ %x %x @@\n", s.Path, s.Blob) }

// StubOf undoes Stub.Key. It is not ok for any other key.
func StubOf(key []byte) (s Stub, ok bool) {
	rest, ok := bytes.CutPrefix(key, []byte(stubPrefix))
	if !ok {
		return Stub{}, false
	}
	_, err := fmt.Sscanf(string(rest), "%x %x/", &s.Path, &s.Blob)
	s.Record = RecordOf(Path(rest))
	return s, err == nil
}
