//go:build linux && stress

package damage

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
)

// The places that are damaged.
const (
	inReplica = "replica"
	inTable   = "table"
	inCatalog = "catalog"
	inStore   = "store"
)

// damage is one spoiled file, or one cache that was rolled back whole.
type damage struct {
	place, kind, way string
	stopped          bool
	// needed says that a cache's own manifest, or its format, made the file part of its state.
	needed bool
	// noticed says that a process complained of it. That is the only sign that an object was needed.
	noticed bool
	// complaint reports whether a process has complained of it so far.
	complaint func() bool
}

// inUse leaves out a file that a running process replaced before reading it again.
func (d *damage) inUse() bool { return d.noticed || d.needed && d.stopped }

// noteComplaints settles whether the damages in these places were noticed.
func noteComplaints(damages []*damage, places ...string) {
	for _, d := range damages {
		if slices.Contains(places, d.place) {
			d.noticed = d.complaint()
		}
	}
}

// tally counts the damages of all clusters that their cluster survived.
type tally struct {
	mu      sync.Mutex
	damages []*damage
}

func (t *tally) add(damages []*damage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.damages = append(t.damages, damages...)
}

// counts are damages in all, those in use, and those noticed.
type counts struct{ all, inUse, noticed int }

// rows counts the damages by place and kind, by way, by whether the process ran, and in total.
func (t *tally) rows() map[string]counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	rows := map[string]counts{}
	for _, d := range t.damages {
		state := "while running"
		if d.stopped {
			state = "while stopped"
		}
		for _, name := range []string{"in " + d.place, "in " + d.place + ": " + d.kind, "by " + d.way, state, "all"} {
			row := rows[name]
			row.all++
			if d.inUse() {
				row.inUse++
			}
			if d.noticed {
				row.noticed++
			}
			rows[name] = row
		}
	}
	return rows
}

func (t *tally) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tdamages\tin use\tnoticed")
	rows := t.rows()
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", name, rows[name].all, rows[name].inUse, rows[name].noticed)
	}
	table.Flush()
	return text.String()
}
