package mirror

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// sourcesAtOnce is how many sources are read side by side.
const sourcesAtOnce = 16

// listSources reads some sources again, and returns the targets of all.
func (m *Mirror) listSources(again []*source) []target {
	var readers errgroup.Group
	readers.SetLimit(sourcesAtOnce)
	for _, s := range again {
		readers.Go(func() error {
			s.read()
			s.err = errors.Join(s.err, m.load(s))
			return nil
		})
	}
	_ = readers.Wait() // Each source keeps its own error.
	return listTargets(slices.DeleteFunc(slices.Clone(m.sources), func(s *source) bool { return !s.isLoaded }))
}

// load reads a source's records, until that has succeeded while the source could be read too.
func (m *Mirror) load(s *source) error {
	if s.isLoaded {
		return nil
	}
	if s.err == nil {
		if err := errors.Join(upgradeMarks(s), removeProbes(s.dir)); err != nil {
			return err
		}
	}
	records, err := loadRecords(s.dir, s.id)
	m.records.add(records...)
	s.isLoaded = err == nil && s.err == nil
	return err
}

// listTargets joins the sources' last listings. A source that gives a name which an earlier one has given to another URL fails.
func listTargets(sources []*source) (all []target) {
	seen, named := map[string]int{}, map[string]target{}
	for _, s := range sources {
		if err := checkNames(s.targets, named); err != nil {
			s.err = err
			continue
		}
		all = slices.Grow(all, len(s.targets))
		for _, t := range s.targets {
			// Two hosts under one name, at different paths, give out the same ids.
			id := fmt.Sprint(t.id(), "\n", t.created())
			if first, isRepeat := seen[id]; isRepeat {
				all[first].isNested = all[first].isNested && t.isNested
				all[first].isFound = all[first].isFound && t.isFound // Its own path has been given too.
				continue
			}
			seen[id] = len(all)
			t.from, t.isOld = s, t.isOld || s.err != nil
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
