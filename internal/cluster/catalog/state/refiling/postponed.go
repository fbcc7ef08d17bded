package refiling

import (
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/wire"
)

// The leader has a refiling postponed when the shards' disks lack the room for its rows.
//
// Such a change is deferred like a huge repository's, and holds at once in the same way. But shards prepare nothing until the earlier
// rows have expired. All changes until then share one refiling, and only new readers and the repository's rank wait for it.

// postponeFormat is the first in which a refiling can be postponed.
const postponeFormat = 6

// LastResumption leaves a refiling the time to be prepared before longestUnbroken ends it.
const LastResumption = longestUnbroken - limits.RefilingTime

// RoomFormat is the first in which each entry says what room there is, whatever command asks for a refiling.
const RoomFormat = 8

// smallFiles for each shard are never postponed. They take a few kilobytes, and would hold the snapshot horizon back like any others.
const smallFiles = 64

// rowsOf returns how many ordinary rows a repository's files take.
func rowsOf(repo *wire.Repo) uint64 {
	return filesToRefile([]*wire.Repo{repo}) + repo.GetAcknowledged().GetOverlength()/room.RowBytes
}

// takeRoom counts the refiling of some changes against the entry's room, or returns how long it must wait.
// sizes has each repository's rows, and before its Word. An opening doesn't wait, since the change that began it had room.
func (t *Txn) takeRoom(changes []*wire.AccessChange, sizes map[uint32]uint64, before map[uint32]uint32) (waitUs uint64) {
	var needed uint64
	mayWait := false
	for _, c := range changes {
		if before[c.Repo] != 0 && !t.index.running[c.Repo].GetPostponed() {
			needed += sizes[c.Repo]
			mayWait = mayWait || mayStayFiled(before[c.Repo], c.Word) && !access.Word(before[c.Repo]).IsOpening()
		}
	}
	given, isSmall := t.entry.Batch.RefilingRoom, needed <= smallFiles*uint64(t.meta.Cluster.Serving().Len())
	if given != nil && mayWait && !isSmall && t.meta.RefiledFiles-t.refiledBefore+needed > given.Files {
		return given.WaitUs
	}
	t.meta.RefiledFiles += needed
	return 0
}

// Coming returns the rows that the refilings which shards are preparing will add, and the same for those that are postponed.
func (v *View) Coming() (preparing, postponed uint64) {
	for id, r := range v.index.running {
		switch repo := v.repos.At(id, rows.Now); {
		case repo == nil:
		case r.Postponed:
			postponed += rowsOf(repo)
		default:
			preparing += rowsOf(repo)
		}
	}
	return preparing, postponed
}

// Postponed counts the refilings that wait for room.
func (v *View) Postponed() (count int) {
	for _, r := range v.index.running {
		if r.Postponed {
			count++
		}
	}
	return count
}

// isWorthPostponing keeps refilings few, since every search goes through them.
// Past freePostponements, each further one must be of a larger repository than the last.
func (t *Txn) isWorthPostponing(files uint64, repos int) bool {
	const freePostponements = 1024
	return freePostponements+files/uint64(repos) > uint64(len(t.index.running))
}

// dueAfter returns the log's age at which a refiling that begins now should be resumed.
func (t *Txn) dueAfter(waitUs uint64) uint64 {
	unbrokenSince := t.meta.RefilingSinceUs
	if len(t.index.running) == 0 {
		unbrokenSince = t.meta.AgeUs
	}
	due, last := t.meta.AgeUs+waitUs, unbrokenSince+uint64(LastResumption.Microseconds())
	if last <= t.meta.AgeUs {
		return due // It will soon be overdue, with all the others.
	}
	return min(due, last)
}

// mayStayFiled reports whether files can wait long for a Word. Deleted code must go, and closed code must stop being visible to everyone.
// Neither can happen again and again, since the way back can wait.
func mayStayFiled(filed, word uint32) bool {
	closes := access.Word(filed).IsPublic() && !access.Word(word).IsPublic()
	return word != 0 && word != filed && !closes
}

// hasNewReaders reports whether a running refiling may withhold its repository from someone who may read that.
func (v *View) hasNewReaders(r *wire.Refiling) bool {
	filed, own := access.Word(r.Filed), access.Word(r.Word)
	switch {
	case filed.IsPublic(), filed.IsOpening():
		return false
	case own.IsPublic(), own.IsOpening():
		return true
	}
	before, after := v.lists.Get(filed.List()), v.lists.Get(own.List())
	return !readerlists.HasAll(before.Principals, after.Principals)
}

// resumeRefilings has shards prepare the postponed refilings that are due, or that the leader has found room for.
func (t *Txn) resumeRefilings() {
	for _, repo := range slices.Sorted(maps.Keys(t.index.running)) {
		r := t.index.running[repo]
		fits := t.meta.HasFormat(RoomFormat) && r.Began <= t.entry.Batch.RefilingRoom.GetResumeThrough()
		if !r.Postponed || t.meta.AgeUs < r.DueAgeUs && !fits {
			continue
		}
		t.changeRefiling(repo, func(r *wire.Refiling) {
			r.DueAgeUs = min(r.DueAgeUs, t.meta.AgeUs)
			r.Postponed, r.ResumedAgeUs = false, t.meta.AgeUs
			t.restate(r)
		})
	}
}
