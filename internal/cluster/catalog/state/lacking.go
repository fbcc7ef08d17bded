package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
)

// namedInLack keeps a message to a few lines.
const namedInLack = 5

// Lack counts the things that a store should have and doesn't, and names the first.
type Lack struct {
	Count int
	First []string
}

// Add counts one more thing.
func (l *Lack) Add(what string) {
	l.Count++
	if len(l.First) < namedInLack {
		l.First = append(l.First, what)
	}
}

func (l Lack) String() string {
	named := strings.Join(l.First, ", ")
	if l.Count == len(l.First) {
		return named
	}
	return fmt.Sprintf("%s and %d more", named, l.Count-len(l.First))
}

// LackOf compares a store with this state. The store should have every object that is in use, and the archive from the
// catalog's checkpoints to the object that the log last named. own is this history's part of its archive.
func (v *View) LackOf(store objstore.Inventory, own archive.Listing) (lack Lack) {
	archived, _ := archive.Parse(v.meta.Archived)
	due := archived.Last
	// Early releases named no object of the archive, and the first had no archive. The snapshot horizon waits for one.
	if v.meta.StoreMarker == nil && len(own) > 0 {
		due = v.meta.SnapshotHorizon
	}
	if reached := own.Reach(v.Checkpoints(nil)); reached < due {
		lack.Add(fmt.Sprint("the log's entries after epoch ", reached))
	}
	named := v.partsAndPendingTrees()
	const page = 1000
	for held := v.HeldObjects("", page); len(held) > 0; held = v.HeldObjects(held[len(held)-1], page) {
		for _, object := range held {
			if !store.Has(object) && (named[object] || v.isInUse(object)) {
				lack.Add(object)
			}
		}
	}
	return lack
}

// partsAndPendingTrees returns the objects of the kept checkpoints, and of the trees that are yet to be published.
func (v *View) partsAndPendingTrees() map[string]bool {
	objects := map[string]bool{}
	kept := slices.Clone(v.Checkpoints(nil))
	for shard := range v.meta.Cluster.Live().All() {
		kept = append(kept, v.Checkpoints(&shard)...)
	}
	for _, saved := range kept {
		for part := range saved.Parts() {
			objects[part] = true
		}
	}
	for _, queue := range v.Pending() {
		for _, push := range queue {
			for _, run := range push.Commit.Tree {
				objects[run.Object] = true
			}
		}
	}
	return objects
}

// isInUse judges any other object that is held. A tree or a checkpoint that was replaced stays held for a
// few minutes, for those who were reading it. No backup has those, and so no store that was just restored.
func (v *View) isInUse(object string) bool {
	_, kind, _, _ := objstore.ParseName(object)
	if kind == tree.Kind {
		return len(v.RunsIn(object)) > 0
	}
	return kind == "bundle" || v.isKeptForRefill(object)
}
