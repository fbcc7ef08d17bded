package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
)

// loginSuffix makes the name of the file that has the hash of a source's last login from that of its folder.
const loginSuffix = ".login"

// errMirroredElsewhere is no failure: another sync answers for the repository.
var errMirroredElsewhere = errors.New("another sync mirrors it")

// errMissing is how one sync's report tells another that it can't find a repository either.
var errMissing = errors.New("it is missing from its source")

// confirmNoOtherMirrors fails if another sync may still mirror a repository that this source has lost, since its token may see more.
//
// Each pass of a sync takes over the checks of all that it has found in step. So one that has made a pass
// since the loss, and hasn't taken the repository, has lost it too. One that is retired or stale has ended.
// movedTo is the place at which its host now has it, or "".
func (m *Mirror) confirmNoOtherMirrors(ctx context.Context, f facts, movedTo string) error {
	from, repo := f.target.from, f.repo
	if from.org == nil && slices.Contains(m.sourceIDs, repo.Origin.Sync) {
		return nil // The user has taken it out of its list or folder.
	}
	var rivals []api.Sync
	for sync, err := range m.config.Client.Syncs(ctx) {
		if err != nil {
			return err
		}
		if sync.Name == from.syncName() {
			f.target.record.noteLoss(sync, repo.Name)
		} else if m.mayMirror(sync, from, repo, movedTo) {
			rivals = append(rivals, sync)
		}
	}
	lost := f.target.record.lostAt()
	for _, rival := range rivals {
		if rival.Name == repo.Sync && repo.SyncError == "" {
			return errMirroredElsewhere
		}
		if lost.IsZero() || !rival.LastChecked.After(lost) || couldNotTell(rival, repo.Name) {
			return fmt.Errorf("%w, and stays until the sync of %s has missed it too; if that has ended, run 'spur mirror retire %s'",
				errMissing, rival.Source, rival.Name)
		}
	}
	return nil
}

// couldNotTell reports a sync that has yet to check a repository, or has failed in some other way than by missing it.
func couldNotTell(other api.Sync, repo string) bool {
	if other.Error != "" {
		return true
	}
	for _, failure := range other.Failing {
		if failure.Repo == repo {
			return !strings.Contains(failure.Error, errMissing.Error())
		}
	}
	return len(other.Failing) >= api.MaxSyncList // The list may have been cut.
}

// mayHave reports a sync whose source may include a repository.
func mayHave(other api.Sync, repo *api.Repo) bool {
	origin := repo.Origin
	if other.Name == repo.Sync || other.Name == origin.Sync+origin.Runner {
		return true
	}
	// Nothing tells what a list has. That matters for a repository that was public, since a weak token loses one that turns private.
	if filepath.IsAbs(other.Source) {
		return origin.HostID != "" && origin.Private == 0
	}
	return coversPlace(other, origin.Place)
}

// coversPlace reports a sync of a URL or an organisation that a place on a host belongs to.
func coversPlace(other api.Sync, place string) bool {
	folder, isOnHost := strings.CutSuffix(placeOf(strings.TrimSuffix(other.Source, ".git")+"/any"), "any")
	return isOnHost && !filepath.IsAbs(other.Source) && strings.HasPrefix(strings.ToLower(place)+"/", strings.ToLower(folder))
}

// mayMirror reports a live sync of another process that may see more of a repository than a source does.
func (m *Mirror) mayMirror(other api.Sync, from *source, repo *api.Repo, movedTo string) bool {
	isLive := time.Since(other.LastReport).Seconds() < other.StaleAfterSeconds
	isOwn := slices.Contains(m.sourceIDs, hash(other.Source))
	switch {
	case !isLive, isOwn:
		return false
	case movedTo != "" && coversPlace(other, movedTo):
		return true
	case !mayHave(other, repo):
		return false
	}
	login, err := os.ReadFile(m.config.dirOf(other.Source) + loginSuffix)
	return err != nil || from.org == nil || string(login) != from.org.LoginHash()
}

// noteLoss dates the loss of a repository by its sync's first report of a failure. So the date outlasts a run of --once.
func (r *record) noteLoss(own api.Sync, repo string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lost.IsZero() && slices.ContainsFunc(own.Failing, func(failure api.SyncFailure) bool { return failure.Repo == repo }) {
		r.lost = own.LastReport
	}
}

func (r *record) noteListed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lost = time.Time{}
}

func (r *record) lostAt() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lost
}
