package patch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"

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
	// First is the commit with which the patch arrived. It decides the id of its event, and that event's place within an epoch.
	First Commit
	// Push is the number of the history's push that brought it, or 0 if that came before RecordFormat.
	Push uint64
	// Change is its text's, or 0 if the push only named its blob.
	Change uint64
	// Arrived is the epoch that published Push, once the patch has been handed on. Until then it is 0, and the location has that epoch.
	Arrived uint64
	// Repeats is set for a merge's patch whose lines are all in the patches of the commits that it merged. It is the earliest of their dates.
	Repeats date.Date
}

// Key returns the key of the patch at a path. If both ids and the path are very long, it leaves First out.
func (r Record) Key(path []byte) []byte {
	key := r.appendTo(nil)
	if len(key)+len("/")+len(path) > maxKeyBytes {
		r.First = r.Commit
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
	if r.First != r.Commit {
		key = r.First.appendTo(append(key, separator...))
	}
	return bytes.TrimRight(key, separator)
}

// RecordOf returns that of a patch's key.
func RecordOf(key []byte) Record {
	const fields = 6
	head, _, _ := bytes.Cut(key, []byte("/"))
	var parts [fields][]byte
	for i := range parts {
		parts[i], head, _ = bytes.Cut(head, []byte(separator))
	}
	commit := parseCommit(parts[0])
	return Record{
		Commit: commit, Push: parseNumber(parts[1]), Change: parseNumber(parts[2]), Arrived: parseNumber(parts[3]),
		Repeats: date.Date(parseNumber(parts[4])), First: cmp.Or(parseCommit(parts[5]), commit),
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
