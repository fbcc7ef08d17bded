package forge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/time/rate"
)

// sweepRate is the requests a second of one Sweep. Each costs a Gitea about 12 ms of a core.
const sweepRate = 100

// probe asks whether a listing still has the rows on which a survey's grants rest. It only raises a doubt, and a Recheck
// settles that. So it needn't prove that its reading is whole, and it stops at the page that has the last of its rows.
type probe struct {
	path string
	// signOf returns what matters of a row. changes has, by its sign, what to read again if a row isn't found.
	signOf  func(json.RawMessage) (string, error)
	changes map[string]Change
}

// newProbe takes rows that a survey has read from a path.
func newProbe[Row any](path string, rows []Row, signOf func(Row) string, changeOf func(Row) Change) probe {
	p := probe{path: path, changes: make(map[string]Change, len(rows))}
	for _, row := range rows {
		p.changes[signOf(row)] = changeOf(row)
	}
	p.signOf = func(text json.RawMessage) (string, error) {
		var row Row
		err := json.Unmarshal(text, &row)
		return signOf(row), err
	}
	return p
}

// lost returns the changes of the rows that it doesn't find. Like an event, each is told once.
func (p probe) lost(ctx context.Context, api rest) ([]Change, error) {
	unseen, seen := maps.Clone(p.changes), map[string]bool{}
	for number := 1; len(unseen) > 0 && number <= maxPages; number++ {
		page, err := api.readPage(ctx, fmt.Sprintf("%slimit=%d&page=%d", openQuery(p.path), pageSize, number))
		if err != nil {
			return nil, atPath(p.path, err)
		}
		before := len(seen)
		for _, text := range page.items {
			sign, err := p.signOf(text)
			if err != nil {
				return nil, atPath(p.path, err)
			}
			seen[sign] = true
			delete(unseen, sign)
		}
		if len(seen) == before {
			break
		}
	}
	for sign := range unseen {
		delete(p.changes, sign)
	}
	return slices.Collect(maps.Values(unseen)), nil
}

// openQuery returns a path to which a parameter can be appended.
func openQuery(path string) string {
	if strings.Contains(path, "?") {
		return path + "&"
	}
	return path + "?"
}

// SweepKind divides a survey's probes, so that the many for direct readers, and the long ones of repositories, don't delay the others.
type SweepKind int

// The kinds of sweep.
const (
	OfGroups SweepKind = iota
	OfDirectReaders
	OfRepos
	// SweepKinds is their number.
	SweepKinds
)

// Sweep stands in for the events that a Gitea lacks: it looks for what has been taken away since a survey, at a small part of that
// survey's cost. It is empty for the other hosts. Only one call of Host.Sweep may use it at a time.
type Sweep struct{ probes []probe }

// addProbe is safe for concurrent use.
func (f *findings) addProbe(kind SweepKind, p probe) {
	if len(p.changes) > 0 {
		f.update(func() { f.Sweeps[kind].probes = append(f.Sweeps[kind].probes, p) })
	}
}

// Sweep calls onChange, from several goroutines, for each part that may have lost a reader. A few parts that fail don't hide the others.
func (h *Host) Sweep(ctx context.Context, s Sweep, onChange func(Change)) error {
	api := h.orgs[0].rest("", nil)
	api.pace = rate.NewLimiter(sweepRate, requestsAtOnce)
	// In one order, each part is read at even intervals.
	probes := slices.SortedFunc(slices.Values(s.probes), func(a, b probe) int { return strings.Compare(a.path, b.path) })
	var mu sync.Mutex
	var failures []error
	err := forEach(ctx, probes, func(ctx context.Context, p probe) error {
		changes, err := p.lost(ctx, api)
		for _, change := range changes {
			onChange(change)
		}
		// Another probe finds that a team has gone, and a listing that a repository has.
		if err == nil || hasStatus(err, http.StatusNotFound) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		failures = append(failures, err)
		if len(failures) > maxFailedParts {
			return errTooManyFail(maxFailedParts, err)
		}
		return nil
	})
	if err == nil {
		err = errors.Join(failures...)
	}
	return h.Explain(err)
}
