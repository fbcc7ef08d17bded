package forge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// findings is a Survey that is being made. Its methods are safe for concurrent use.
type findings struct {
	mu sync.Mutex
	Survey
	// absent has the parts for which the host answered 404. A proxy may answer so for any, so only a later listing proves that one has gone.
	absent map[string]error
}

func newFindings() *findings {
	return &findings{
		absent: map[string]error{},
		Survey: Survey{Accounts: map[int64]string{}, Groups: map[string][]int64{}, Repos: map[int64]*Grant{}, Failed: map[string]error{}},
	}
}

// merge adds the findings of one owner, which nothing changes any more.
func (f *findings) merge(owner *findings) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.Copy(f.Groups, owner.Groups)
	maps.Copy(f.Failed, owner.Failed)
	maps.Copy(f.absent, owner.absent)
	for id, grant := range owner.Repos {
		if f.Repos[id] != nil {
			f.Failed[RepoPart(id)] = fmt.Errorf("%s has moved while it was read", grant.Path)
		}
		f.Repos[id] = grant
	}
}

// update makes a change to the Survey.
func (f *findings) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// shutOut takes some users from an owner's repositories, and from the groups that read those.
func (f *findings) shutOut(owner string, isShutOut func(user int64) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isReader := map[string]bool{}
	for _, grant := range f.Repos {
		if own, _, _ := strings.Cut(grant.Path, "/"); !strings.EqualFold(own, owner) {
			continue
		}
		grant.Users = slices.DeleteFunc(grant.Users, isShutOut)
		for _, group := range grant.Groups {
			isReader[group] = true
		}
	}
	for group, members := range f.Groups {
		if isReader[group] {
			f.Groups[group] = slices.DeleteFunc(members, isShutOut)
		}
	}
}

// notePart takes the outcome of reading one group or repository, and returns an error if that ends the survey.
func (f *findings) notePart(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case hasStatus(err, http.StatusNotFound):
		f.update(func() { f.absent[name] = err })
		return nil
	case concernsTheToken(err), errors.Is(err, context.Canceled):
		return err
	}
	return f.fail(name, err)
}

// noteOwner takes the outcome of reading something that all of an organisation's rights depend on, and returns an error if that ends the survey.
func (f *findings) noteOwner(name string, err error) error {
	if !concernsOnePart(err) {
		return err
	}
	f.update(func() { f.HasSilentOwner = f.HasSilentOwner || !hasStatus(err, http.StatusNotFound) })
	return f.fail(OwnerPart(name), err)
}

// dropFailedOwners ends a survey's reading: what was found of the organisations that have failed may be wrong.
func (f *findings) dropFailedOwners() {
	for part := range f.Failed {
		if owner, isOwner := strings.CutPrefix(part, OwnerPart("")); isOwner {
			maps.DeleteFunc(f.Repos, func(_ int64, grant *Grant) bool {
				return strings.HasPrefix(strings.ToLower(grant.Path), strings.ToLower(owner)+"/")
			})
		}
	}
}

// lacks reports whether any part of a kind is absent.
func (f *findings) lacks(kind string) bool {
	for name := range f.absent {
		if strings.HasPrefix(name, kind+"/") {
			return true
		}
	}
	return false
}

// confirmGone takes a later listing of a kind of parts. An absent one that it lacks is no failure, and admits no one.
func (f *findings) confirmGone(kind string, listed []int64) {
	isListed := setOf(listed)
	maps.DeleteFunc(f.absent, func(name string, _ error) bool {
		number, isOfKind := strings.CutPrefix(name, kind+"/")
		id, _ := strconv.ParseInt(number, 10, 64) // partName wrote it.
		return isOfKind && !isListed[id]
	})
}

// failAbsent ends a survey's reading: what is still absent has failed.
func (f *findings) failAbsent() error {
	for name, why := range f.absent {
		if err := f.fail(name, why); err != nil {
			return err
		}
	}
	return nil
}

// fail returns an error if a part's failure ends the survey.
func (f *findings) fail(name string, err error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Failed[name] = err
	if tolerated := f.tolerated(); len(f.Failed) > tolerated {
		return errTooManyFail(tolerated, err)
	}
	return nil
}

// checkFailures returns an error if too many parts have failed, besides so many owners.
func (f *findings) checkFailures(owners int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if tolerated := f.tolerated(); len(f.Failed)-owners > tolerated {
		return errTooManyFail(tolerated, f.Failed[slices.Max(slices.Collect(maps.Keys(f.Failed)))])
	}
	return nil
}

// tolerated is how many parts may fail. The caller holds the lock.
func (f *findings) tolerated() int { return max(maxFailedParts, len(f.Repos)/reposPerFailure) }

func errTooManyFail(tolerated int, example error) error {
	return fmt.Errorf("over %d teams and repositories fail, such as %w", tolerated, example)
}
