package mirror

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/wire"
)

// To poll a repository costs two git processes and several requests, while a listing covers a hundred in one. GitHub and Gitea list
// when each was last pushed to. So in a large organisation a repository is idle if it was found in step after a listing, and
// neither its row there nor its copy on the server has changed since. Each later listing then counts as a check of it.
//
// That is the host's word for being up to date, and never for a commit or a reader: a grant still waits for a fetch. A public
// repository is never idle, since no listing shows whether strangers can still fetch it. And each pass polls some idle ones
// at random, which in time finds a push that has gone round the host's hooks.
const (
	// idlePollsPerPass is also the number up to which organisations are polled whole.
	idlePollsPerPass = 200
	// stampPrecision covers a host's whole seconds. A push within them may leave the listed time as it is.
	stampPrecision = 2 * time.Second
)

// activity is the last sign of pushes that a host has listed for a repository, and when that was first seen.
type activity struct {
	stamp string
	since time.Time
}

// noteActivity takes what a listing that has just ended says.
func (r *record) noteActivity(stamp string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.activity.stamp != stamp {
		r.activity = activity{stamp, time.Now()}
	}
}

// wouldShowPush reports whether any push from now on gives the target another row in its listing.
func (t target) wouldShowPush() bool {
	t.record.mu.Lock()
	defer t.record.mu.Unlock()
	seen := t.record.activity
	return t.listed != nil && seen.stamp != "" && seen.stamp == t.listed.Activity && time.Since(seen.since) >= stampPrecision
}

// fingerprint stands for all that decides whether a target needs work. It is "" if the target must be polled anyway.
func (f *facts) fingerprint() string {
	if f.repo == nil || f.target.listed == nil || f.target.listed.Activity == "" || f.epoch == 0 {
		return ""
	}
	if !f.selection.IsEmpty() && f.target.listed.org.Kind == forge.Gitea {
		return "" // Its listing shows no ref that is made, renamed or deleted on its own pages.
	}
	repo := *f.repo
	lacksHistory := repo.HistoryWithheld || gitpush.DoubtsHistory(&repo, f.target.record.checkedHistory())
	if repo.Public || repo.Damaged || repo.IsWithheld() || repo.NeedsDates || lacksHistory || f.known.HiddenVersion != "" {
		return ""
	}
	kept := api.Repo{
		Name: repo.Name, AcknowledgedCommit: repo.AcknowledgedCommit, Branch: repo.Branch, Origin: repo.Origin, History: repo.History,
		Stars: repo.Stars, Fork: repo.Fork, Archived: repo.Archived, WebURL: repo.WebURL, Topics: repo.Topics,
	}
	// A recovery may have lost refs, which the server's list doesn't show.
	return hash(fmt.Sprintf("%#v %#v %s %d", f.target.listed.Repo, kept, f.settings, f.epoch/wire.GenerationGap))
}

// rememberInStep is the last rule, which only a repository that is wholly in step reaches.
func rememberInStep(f *facts) action {
	f.known.InStep = ""
	if f.target.mayRest && f.renameErr == nil && f.trustErr == nil && len(f.outrun) == 0 {
		f.known.InStep = f.fingerprint()
	}
	return nil
}

func (m *Mirror) isIdle(t target) bool {
	if !t.isAmongMany || t.isOld || t.repo == nil || t.repo.Sync != t.from.syncName() || m.config.Exclude.has(t.name) {
		return false
	}
	f := facts{target: t, known: t.record.get(), repo: t.repo, epoch: m.clusterEpoch.Load(), selection: m.config.Refs, settings: m.settings}
	return f.known.InStep != "" && f.known.InStep == f.fingerprint() && !m.checks.isWanted(t.repo)
}

// toPoll counts the listing as a check of each idle target, and returns the others with a few of those.
func (m *Mirror) toPoll(targets []target) (polled []target) {
	var idle []int
	for i, t := range targets {
		if m.isIdle(t) {
			t.from.health.noteUnchanged(t.repo.Name, t.listed.began)
			idle = append(idle, i)
		} else {
			polled = append(polled, t)
		}
	}
	rand.Shuffle(len(idle), func(i, j int) { idle[i], idle[j] = idle[j], idle[i] })
	for _, i := range idle[:min(len(idle), m.idlePolls)] {
		polled = append(polled, targets[i])
	}
	return polled
}
