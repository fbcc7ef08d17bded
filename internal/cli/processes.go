package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
)

// mostListed keeps the status on one screen while a whole zone is down.
const mostListed = 10

// shortened returns the items of a list that the status shows, and how many it leaves out.
func shortened[T any](list []T, all bool) (shown []T, more int) {
	if all || len(list) <= mostListed {
		return list, 0
	}
	return list[:mostListed], len(list) - mostListed
}

func describeUp(up, processes int) string {
	return fmt.Sprintf("%d of %s up", up, english.Plural(processes, "shard process", "shard processes"))
}

func countUp(processes []api.Machine) (up int) {
	for _, m := range processes {
		if m.Up {
			up++
		}
	}
	return up
}

// describeVersions counts the shard processes that are up by their versions, as the end of a sentence.
func describeVersions(processes []api.Machine) string {
	counts := map[string]int{}
	for _, m := range processes {
		if m.Up && m.Version != "" {
			counts[m.Version]++
		}
	}
	var text strings.Builder
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "; %s %s", english.Plural(counts[version], "shard process", "shard processes"), version)
	}
	return text.String()
}

func printRestart(table *table, s *api.Status, all bool) {
	if len(s.NeededHosts) == 0 {
		allowed := "any one host may be stopped"
		if slices.ContainsFunc(s.Batches, func(batch []string) bool { return len(batch) > 1 }) {
			allowed += fmt.Sprintf(", or any one of %d batches; see `spur restart plan`", len(s.Batches))
		}
		table.row("restart", allowed)
	}
	shown, more := shortened(s.NeededHosts, all)
	for _, needed := range shown {
		table.row("restart", fmt.Sprintf("don't stop %s: %s", needed.Host, needed.Reason))
	}
	if more > 0 {
		table.row("restart", fmt.Sprintf("nor %d more, which --all lists", more))
	}
}

// printProcesses lists the shard processes that are in trouble, or all.
func printProcesses(table *table, processes []api.Machine, all bool) {
	if !all {
		processes = slices.DeleteFunc(slices.Clone(processes), func(m api.Machine) bool { return m.IsWell() && !m.Draining })
	}
	shown, more := shortened(processes, all)
	if len(shown) == 0 {
		return
	}
	table.row()
	table.row("PROCESS", "MACHINE", "STATE", "SHARDS SERVING", "ADDRESS", "VERSION", "ZONE", "WEIGHT")
	for _, m := range shown {
		state := "up"
		if !m.Up {
			state = "down"
		}
		if m.Unreachable {
			state += ", but gateways can't call it"
		}
		if m.Draining {
			state += ", draining"
		}
		table.row(m.Name, m.Machine, state, fmt.Sprintf("%d of %d", m.Serving, m.Shards), m.Address, cmp.Or(m.Version, "-"), cmp.Or(m.Zone, "-"), fmt.Sprint(m.Weight))
	}
	if more > 0 {
		table.row(fmt.Sprintf("and %d more in trouble, which --all lists", more))
	}
}
