package refiling

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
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

// Work is what a refiling has shards write.
type Work struct {
	// Files get a new row each, and Overlength is as in wire.Commit.
	Files, Overlength uint64
}

func (w *Work) add(repos ...*wire.Repo) {
	w.Files += filesToRefile(repos)
	for _, repo := range repos {
		w.Overlength += repo.GetAcknowledged().GetOverlength()
	}
}

// WorkOf returns what a change of settings would have refiled. It is nothing if the change leaves every Word alone, or joins a refiling that is postponed.
func (v *View) WorkOf(c *wire.SetRepo) (work Work) {
	repo := v.repos.Named(c.Name)
	if repo == nil || v.index.running[repo.Id].GetPostponed() || !changesWord(repo, c) {
		return work
	}
	work.add(append(v.repos.RefsOf(repo.Id), repo)...)
	if history := v.repos.HistoryOf(repo); history != nil {
		work.add(history)
	}
	return work
}

func changesWord(repo *wire.Repo, c *wire.SetRepo) bool {
	next := proto.CloneOf(repo)
	repos.AssignSettings(next, c)
	switch {
	case c.NewName != nil && repos.OwnerOf(*c.NewName) != repos.OwnerOf(repo.Name):
		return true
	case next.Public != repo.Public, next.Fork != repo.Fork, next.Archived != repo.Archived, next.History != repo.History, next.Unconfirmed != repo.Unconfirmed:
		return true
	case repo.Public && access.Public(0, next.Stars) != access.Public(0, repo.Stars):
		return true
	}
	return !slices.Equal(next.Readers, repo.Readers)
}

// Coming returns what the running refilings have yet to add to the shards' runs.
func (v *View) Coming() (work Work) {
	for id := range v.index.running {
		if repo := v.repos.At(id, rows.Now); repo != nil {
			work.add(repo)
		}
	}
	return work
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

// resumeRefilings has shards prepare the postponed refilings that are due.
func (t *Txn) resumeRefilings() {
	for _, repo := range slices.Sorted(maps.Keys(t.index.running)) {
		if r := t.index.running[repo]; !r.Postponed || t.meta.AgeUs < r.DueAgeUs {
			continue
		}
		t.changeRefiling(repo, func(r *wire.Refiling) {
			r.Postponed, r.ResumedAgeUs = false, t.meta.AgeUs
			t.restate(r)
		})
	}
}
