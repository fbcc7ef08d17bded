package mirror

import (
	"path"
	"slices"
	"strings"
)

// targetIndex has places in a plan's targets, so that an event costs no more for a million of them than for a few.
type targetIndex struct {
	byRecord map[*record]int
	// byLeaf is by the last part of each one's path, and byHostID by the id that a listing gives it.
	byLeaf, byHostID map[string][]int
	// unlisted have no listing of their own, so only their records know their ids.
	unlisted []int
}

func leafOf(hostPath string) string { return strings.ToLower(path.Base(hostPath)) }

func indexTargets(targets []target) targetIndex {
	index := targetIndex{byRecord: make(map[*record]int, len(targets)), byLeaf: map[string][]int{}, byHostID: make(map[string][]int, len(targets))}
	for i, t := range targets {
		index.byRecord[t.record] = i
		leaf := leafOf(t.pathInEvents())
		index.byLeaf[leaf] = append(index.byLeaf[leaf], i)
		if listed := t.onHost(); listed != nil {
			index.byHostID[listed.id()] = append(index.byHostID[listed.id()], i)
		}
		if t.listed == nil {
			index.unlisted = append(index.unlisted, i)
		}
	}
	return index
}

func (p *plan) targetOf(r *record) (_ target, isListed bool) {
	i, isListed := p.index.byRecord[r]
	if !isListed {
		return target{}, false
	}
	return p.targets[i], true
}

func (p *plan) targetsAt(places []int) (targets []target) {
	for _, i := range places {
		targets = append(targets, p.targets[i])
	}
	return targets
}

func (p *plan) withHostID(id string) []target { return p.targetsAt(p.index.byHostID[id]) }

// near returns, in the plan's order, some targets among which are all that an event may concern.
func (p *plan) near(e event) []target {
	if e.group {
		return p.targets
	}
	byLeaf := p.index.byLeaf
	places := slices.Concat(byLeaf[leafOf(e.path)], byLeaf[leafOf(e.from)], byLeaf[leafOf(e.path+wikiSuffix)], p.index.byHostID[e.id])
	for _, i := range p.index.unlisted {
		if e.hasID(p.targets[i].record.get()) {
			places = append(places, i)
		}
	}
	slices.Sort(places)
	return p.targetsAt(slices.Compact(places))
}
