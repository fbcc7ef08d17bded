package mirror

import (
	"maps"
	"os"
	"slices"

	"github.com/spur-search/spur/api"
)

// runners says, by the id of each source, on which machines it is the one that has pushed. A list of the same path may be another
// machine's. But a container has a new name at each start, so a list that has half of a machine's repositories is that machine's.
type runners map[string]*sourceRunners

type sourceRunners struct {
	own map[string]bool
	// usual is the one of those with the most repositories, which the source goes on using.
	usual string
	// strays counts the repositories that other machines have pushed, and that the source doesn't have.
	strays int
}

func ownRunner() string {
	machine, _ := os.Hostname() // Without one, all machines count as one.
	return hash(machine)[:8]
}

func (r runners) havePushed(origin api.Origin) bool {
	return r[origin.Sync] != nil && r[origin.Sync].own[origin.Runner]
}

// findRunners is called once the repositories are claimed that have their targets' or records' names.
func (m *matching) findRunners(here string) runners {
	all, kept := map[string]map[string]int{}, map[string]map[string]int{}
	for _, from := range m.sources {
		all[from.id], kept[from.id] = map[string]int{}, map[string]int{}
	}
	for _, repo := range m.repos {
		origin := repo.Origin
		if all[origin.Sync] == nil {
			continue
		}
		all[origin.Sync][origin.Runner]++
		if m.recorded[repo] || slices.ContainsFunc(m.targetsAt(origin), func(p *pair) bool { return origin.IsSame(p.place()) }) {
			kept[origin.Sync][origin.Runner]++
		}
	}
	found := runners{}
	for id, counts := range all {
		r := &sourceRunners{own: map[string]bool{here: true}, usual: here}
		for _, runner := range slices.Sorted(maps.Keys(counts)) {
			r.own[runner] = r.own[runner] || 2*kept[id][runner] >= counts[runner]
			switch {
			case !r.own[runner]:
				r.strays += counts[runner] - kept[id][runner]
			case runner != "" && counts[runner] > counts[r.usual]:
				r.usual = runner
			}
		}
		found[id] = r
	}
	return found
}
