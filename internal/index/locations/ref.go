package locations

import (
	"fmt"
	"iter"
	"math"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/linguist"
)

type eventRow struct {
	epoch uint64
	repo  uint32
	word  access.Word
	owner uint32
	group uint32
}

func (e eventRow) isAtLocationOf(other eventRow) bool {
	return e.group == other.group && e.repo == other.repo
}

// groupRow's table ends with a sentinel.
type groupRow struct {
	pathLow    uint32 // the path's offset, with pathHigh
	pathHigh   uint8
	lengths    uint8 // see isLong; the other bits are ignored
	language   uint16
	firstEvent uint32
	blob       uint32
	flags      Flags
	attributes uint16 // an index into the run's table
}

func (g groupRow) pathStart() int { return int(g.pathHigh)<<32 | int(g.pathLow) }

// isLong reports whether the table of paths has only the path's place in the file of long paths.
func (g groupRow) isLong() bool { return g.lengths&longBit != 0 }

const longBit = 1

// groupAndPath returns a group's row and its path. That is the run's own bytes, or a copy, which is in buffer if that has room.
func (r *Run) groupAndPath(group uint32, buffer []byte) (groupRow, []byte) {
	var space [2]groupRow
	rows := r.groups.Slice(int(group), int(group)+2, space[:])
	path := r.paths.Slice(rows[0].pathStart(), rows[1].pathStart(), buffer)
	if rows[0].isLong() {
		path = r.Files.long.read(path)
	}
	return rows[0], path
}

// PathBuffer has room for nearly any path. Reading a path into one spares an allocation.
type PathBuffer [192]byte

// compareWith compares a key with a group's.
func (r *Run) compareWith(key groupKey, group uint32) int {
	var buffer PathBuffer
	row, path := r.groupAndPath(group, buffer[:])
	return key.compare(groupKey{path, r.attributeValues[row.attributes]})
}

// Ref is one event of a run. It holds all that a search asks of most events, so only its blob, path and attributes take a further read.
type Ref struct {
	run      *Run
	row      eventRow
	n        uint32
	language uint16
	// flags are its group's, with isFollowed in place of classified.
	flags Flags
}

// isFollowed marks a Ref whose location has a newer event in the same run, which is the one before it.
const isFollowed = classified

// newRef takes the row before the event's, or for the first event noEvent.
func newRef(r *Run, n uint32, before, row *eventRow, group *groupRow) Ref {
	flags := group.flags &^ classified
	if before.isAtLocationOf(*row) {
		flags |= isFollowed
	}
	return Ref{r, *row, n, group.language, flags}
}

var noEvent = eventRow{group: math.MaxUint32}

// rowsAfter returns the events in [first, end), and the one before them. space needs room for all.
func (r *Run) rowsAfter(first, end uint32, space []eventRow) (before *eventRow, rows []eventRow) {
	if first == 0 {
		return &noEvent, r.events.Slice(0, int(end), space)
	}
	rows = r.events.Slice(int(first-1), int(end), space)
	return &rows[0], rows[1:]
}

func (r *Run) event(n uint32) Ref {
	var space [2]eventRow
	before, rows := r.rowsAfter(n, n+1, space[:])
	group := r.groups.At(rows[0].group)
	return newRef(r, n, before, &rows[0], &group)
}

// eventsIn yields those in [first, end). It reads several at once, with their groups.
func (r *Run) eventsIn(first, end uint32) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		const rowsAtOnce = 8
		var eventSpace [rowsAtOnce + 1]eventRow
		var groupSpace [rowsAtOnce]groupRow
		for n := first; n < end; {
			before, rows := r.rowsAfter(n, n+min(rowsAtOnce, end-n), eventSpace[:])
			firstGroup := rows[0].group
			groups := r.groups.Slice(int(firstGroup), int(rows[len(rows)-1].group)+1, groupSpace[:])
			for i := range rows {
				if !yield(newRef(r, n, before, &rows[i], &groups[rows[i].group-firstGroup])) {
					return
				}
				before, n = &rows[i], n+1
			}
		}
	}
}

func (e Ref) group() groupRow { return e.run.groups.At(e.row.group) }
func (e Ref) epoch() uint64   { return e.run.stamped(e.row.epoch) }

// groupEnd returns the first event of the next group. It panics at damage that would turn a walk back.
func (e Ref) groupEnd() uint32 {
	end := e.run.groups.At(e.row.group + 1).firstEvent
	if end <= e.n {
		panic(fmt.Sprintf("event %d is in a group that ends at %d", e.n, end))
	}
	return end
}

// Blob returns the location's blob.
func (e Ref) Blob() blob.ID { return e.run.blobs.At(e.group().blob).id }

// Repo returns the location's repository.
func (e Ref) Repo() uint32 { return e.row.repo }

// Word returns the repository's Word for as long as the event governs the location.
func (e Ref) Word() access.Word { return e.row.word }

// Owner returns the owner that goes with Word.
func (e Ref) Owner() uint32 { return e.row.owner }

// Flags returns the flags of the location's class.
func (e Ref) Flags() Flags { return e.flags &^ isFollowed }

// Language returns the language of the location's class.
func (e Ref) Language() string { return e.run.languages[e.language] }

func (r *Run) classOf(group groupRow) Class {
	return Class{r.languages[group.language], group.flags &^ classified}
}

// Tier returns the location's tier.
func (e Ref) Tier() uint8 { return e.flags.Tier(e.Word()) }

// Path may return the run's own bytes, which last until it is released.
func (e Ref) Path() []byte {
	_, path := e.run.groupAndPath(e.row.group, nil)
	return path
}

// PathIn is Path for a caller who is done with the result before the buffer's next use.
func (e Ref) PathIn(buffer *PathBuffer) []byte {
	_, path := e.run.groupAndPath(e.row.group, buffer[:])
	return path
}

// Attributes returns those that the location's push gave.
func (e Ref) Attributes() linguist.Attributes { return e.run.attributeValues[e.group().attributes] }

// groupKey is as for PathIn.
func (e Ref) groupKey(buffer *PathBuffer) groupKey {
	row, path := e.run.groupAndPath(e.row.group, buffer[:])
	return groupKey{path, e.run.attributeValues[row.attributes]}
}

// compareGroups orders the groups of two events of one blob.
func compareGroups(a, b Ref) int {
	if a.run == b.run {
		return int(a.row.group) - int(b.row.group)
	}
	var buffer PathBuffer
	return b.run.compareWith(a.groupKey(&buffer), b.row.group)
}

// Event returns all of the above.
func (e Ref) Event() Event {
	group, path := e.run.groupAndPath(e.row.group, nil)
	return Event{
		Blob: e.run.blobs.At(group.blob).id, Path: path, Attributes: e.run.attributeValues[group.attributes], Class: e.run.classOf(group),
		Repo: e.Repo(), Word: e.Word(), Owner: e.Owner(), Epoch: e.epoch(), Date: e.Date(), Arrived: e.keptArrival(),
	}
}
