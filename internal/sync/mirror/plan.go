package mirror

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// plan is what a pass works from.
type plan struct {
	// targets are the repositories to keep in step. Each has a record of its own.
	targets  []target
	targetOf map[*record]target
	// unlisted are the records that no target has.
	unlisted []*record
	// moved are those, and the records of repositories that their host has renamed.
	// A new target may be one of them under another name.
	moved []*record
}

// listTargets joins the sources' last listings. A source that gives a name which an earlier one has given to another URL fails.
func listTargets(sources []*source) (all []target) {
	seen, named := map[string]int{}, map[string]target{}
	for _, s := range sources {
		if err := checkNames(s.targets, named); err != nil {
			s.err = err
			continue
		}
		for _, t := range s.targets {
			// Two hosts under one name, at different paths, give out the same ids.
			id := fmt.Sprint(t.id(), "\n", t.created())
			if first, isRepeat := seen[id]; isRepeat {
				all[first].isNested = all[first].isNested && t.isNested
				all[first].isFound = all[first].isFound && t.isFound // Its own path has been given too.
				continue
			}
			seen[id] = len(all)
			t.from = s
			all = append(all, t)
		}
	}
	return all
}

// checkNames adds the names that a list gives to those that are taken, unless that would give one to two URLs.
func checkNames(targets []target, taken map[string]target) error {
	own := map[string]target{}
	for _, t := range targets {
		if !t.named {
			continue
		}
		name := strings.ToLower(t.name)
		for _, other := range []target{taken[name], own[name]} {
			if other.named && other.key() != t.key() {
				return errSameName(other, t)
			}
		}
		own[name] = t
	}
	maps.Copy(taken, own)
	return nil
}

func errSameName(a, b target) error {
	return fmt.Errorf("%s and %s would both be %s; in a list, put another OWNER/NAME after one of them", a.origin(), b.origin(), b.name)
}

// makePlan gives each target its record, and so the name that it has had so far.
func makePlan(listed []target, records *ledger) (*plan, error) {
	byKey := map[string][]*record{}
	for _, r := range records.all() {
		byKey[r.get().Key] = append(byKey[r.get().Key], r)
	}
	shareListings(listed)
	p := &plan{}
	taken := map[*record]bool{}
	var fresh []target
	// Those with a given name choose first.
	for _, named := range []bool{true, false} {
		for _, t := range listed {
			if t.named != named {
				continue
			}
			candidates := slices.DeleteFunc(slices.Clone(byKey[t.key()]), t.onlySharesID)
			if !p.addKnown(t, candidates, taken) && !repeats(t, candidates) && !t.isRepeat {
				fresh = append(fresh, t)
			}
		}
	}
	fresh = p.addByOtherAccount(fresh, records, taken)
	unlisted := map[string]*record{}
	for _, r := range records.all() {
		if !taken[r] {
			unlisted[strings.ToLower(cmp.Or(r.get().Name, r.path))] = r
			p.unlisted = append(p.unlisted, r)
		}
	}
	for _, t := range fresh {
		t.record = records.create(t)
		p.targets = append(p.targets, t)
		if old := unlisted[strings.ToLower(t.name)]; old != nil && t.named {
			if err := p.inherit(t, old, records); err != nil {
				return nil, err
			}
		}
	}
	p.moved = slices.Clone(p.unlisted)
	for _, t := range p.targets {
		if t.record.get().Host.MovedTo != "" {
			p.moved = append(p.moved, t.record)
		}
	}
	p.separate()
	p.targetOf = map[*record]target{}
	for _, t := range p.targets {
		p.targetOf[t.record] = t
	}
	return p, nil
}

// onlySharesID reports the record of another repository, to which the host once gave the target's id.
func (t target) onlySharesID(r *record) bool {
	s := r.get()
	return t.listed != nil && (s.IDReused || api.CreatedApart(s.HostCreated, t.listed.Created))
}

// addKnown adds the target once for each record that is its own, and reports whether any is.
// There are several only where an earlier release pushed one repository under two names.
func (p *plan) addKnown(t target, candidates []*record, taken map[*record]bool) (known bool) {
	for _, r := range candidates {
		s := r.get()
		fits := r.is(t) || strings.EqualFold(s.Name, t.name) || (!t.named && !s.Named)
		if taken[r] || !fits {
			continue
		}
		own := t
		own.record, own.name = r, cmp.Or(s.Name, t.name)
		if own.isRenamed() {
			own.name = t.name // Its old name is free for another.
		}
		p.targets = append(p.targets, own)
		taken[r], known = true, true
	}
	return known
}

// addByOtherAccount adds the targets whose records differ only in having an ssh account, or in lacking one, as those
// of earlier releases do. It returns the rest. The server's repository goes to such a target only if it has the commit.
func (p *plan) addByOtherAccount(fresh []target, records *ledger, taken map[*record]bool) (rest []target) {
	byPath := map[string][]*record{}
	for _, r := range records.all() {
		if !taken[r] {
			path := gitpush.Anywhere(r.get().Key)
			byPath[path] = append(byPath[path], r)
		}
	}
	for _, t := range fresh {
		isUnlike := func(r *record) bool {
			key := r.get().Key
			return key == t.key() || !gitpush.MayBe(t.place(), api.Origin{Place: key})
		}
		candidates := slices.DeleteFunc(slices.Clone(byPath[gitpush.Anywhere(t.key())]), isUnlike)
		if !p.addKnown(t, candidates, taken) {
			rest = append(rest, t)
		}
	}
	return rest
}

// repeats reports a target whose repository another line of the list has, under the same name.
func repeats(t target, candidates []*record) bool {
	return slices.ContainsFunc(candidates, func(r *record) bool { return r.is(t) || strings.EqualFold(r.get().Name, t.name) })
}

// inherit hands a repository to the URL that the user has put before its name.
func (p *plan) inherit(t target, old *record, records *ledger) error {
	was := old.get()
	err := t.record.update(func(s *state) {
		s.Name, s.Replaces, s.Adopt = was.Name, cmp.Or(was.Place, was.Replaces), was.Adopt
	})
	if err != nil {
		return err
	}
	p.unlisted = slices.DeleteFunc(p.unlisted, func(r *record) bool { return r == old })
	return records.forget(old)
}

// separate renames new targets that want the same name as another. None of them gets that name,
// since its readers may be meant for only one. A folder on this machine is named by its whole path
// instead.
func (p *plan) separate() {
	byName, peers := map[string][]int{}, map[string][]gitpush.Witness{}
	for i, t := range p.targets {
		byName[strings.ToLower(t.name)] = append(byName[strings.ToLower(t.name)], i)
		short := strings.ToLower(t.shortNames()[0])
		peers[short] = append(peers[short], t.holds())
	}
	for i := range p.targets {
		t := &p.targets[i]
		t.peers = peers[strings.ToLower(t.shortNames()[0])]
		if t.named || t.record.get().Name != "" {
			continue
		}
		for _, other := range byName[strings.ToLower(t.name)] {
			if p.targets[other].key() != t.key() {
				t.clash = errSameName(p.targets[other], *t)
			}
		}
		if t.clash != nil && t.remote.host == "" {
			t.name, t.clash = gitpush.Name(strings.Split(t.hostPath(), "/")...), nil
		}
	}
}
