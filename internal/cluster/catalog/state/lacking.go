package state

import (
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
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
	if reached := own.Reach(v.Checkpoints.Of(nil)); reached < due {
		lack.Add(fmt.Sprint("the log's entries after epoch ", reached))
	}
	for object, isCut := range v.ObjectsLackingIn(store) {
		if isCut {
			object = "the end of " + object
		}
		lack.Add(object)
	}
	return lack
}

// ObjectsLackingIn yields each object that is in use and that a store doesn't have whole, and whether it is there but cut short.
func (v *View) ObjectsLackingIn(store objstore.Inventory) iter.Seq2[string, bool] {
	return func(yield func(object string, isCut bool) bool) {
		named := v.partsAndPendingTrees()
		const page = 1000
		for held := v.Objects.HeldObjects("", page); len(held) > 0; held = v.Objects.HeldObjects(held[len(held)-1], page) {
			for _, object := range held {
				length, isNamed := named[object]
				path := store.Path(object)
				isCut := path != "" && store.Has(object) && v.isCutShort(object, path, length)
				isLacking := (isCut || !store.Has(object)) && (isNamed || v.isInUse(object))
				if isLacking && !yield(object, isCut) {
					return
				}
			}
		}
	}
}

// partsAndPendingTrees returns the objects of the kept checkpoints and files, and of the trees that are yet to be published, with their lengths.
func (v *View) partsAndPendingTrees() map[string]uint64 {
	lengths := map[string]uint64{}
	addRow := func(row *wire.Checkpoints) {
		files := row.KeptFiles
		for _, saved := range row.List {
			files = append(files, saved.Files...)
		}
		for _, file := range files {
			for i, part := range file.Parts {
				lengths[part] = checkpoint.PartLength(file, i)
			}
		}
	}
	addRow(v.Checkpoints.Row(nil))
	for shard := range v.meta.Cluster.Live().All() {
		addRow(v.Checkpoints.Row(&shard))
	}
	for _, queue := range v.Pending() {
		for _, push := range queue {
			for _, run := range push.Commit.Tree {
				lengths[run.Object] = max(lengths[run.Object], run.Offset+run.Length)
			}
		}
	}
	return lengths
}

// isCutShort reports whether the file at path ends before all that is needed of an object, which is at least length bytes.
// A file that can't be looked at proves nothing, and so counts too.
func (v *View) isCutShort(object, path string, length uint64) bool {
	switch _, kind, _, _ := objstore.ParseName(object); kind {
	case "bundle": // Its hold has no length.
		data, err := os.ReadFile(path)
		return err != nil || !bundle.HasAllSlices(data)
	case tree.Kind:
		for _, runs := range v.Objects.RunsIn(object) {
			for _, run := range runs {
				length = max(length, run.Offset+run.Length)
			}
		}
	}
	info, err := os.Stat(path)
	return err != nil || uint64(info.Size()) < length
}

// isInUse judges a held object that partsAndPendingTrees doesn't list. A replaced tree or checkpoint stays held for a
// few minutes, for its last readers, but isn't in use. No backup has such objects, so a store that was just restored
// lacks them.
func (v *View) isInUse(object string) bool {
	_, kind, _, _ := objstore.ParseName(object)
	if kind == tree.Kind {
		return len(v.Objects.RunsIn(object)) > 0
	}
	return kind == "bundle" || v.Objects.IsKeptForRefill(object)
}

// Repairs is what makes up for all that a store lacks.
type Repairs struct {
	Renewals []*wire.RenewCheckpoints
	// Trees holds the repositories whose trees must be rebuilt.
	Trees *roaring.Bitmap
}

// RepairsOf takes the same as LackOf. A bundle or the archive is repaired by checkpoints past it.
func (v *View) RepairsOf(store objstore.Inventory, own archive.Listing) Repairs {
	repairs := Repairs{Trees: roaring.New()}
	lacking, lacksBundle := map[string]bool{}, false
	for object := range v.ObjectsLackingIn(store) {
		switch _, kind, _, _ := objstore.ParseName(object); kind {
		case checkpoint.Kind:
			lacking[object] = true
		case tree.Kind:
			repairs.Trees.AddMany(slices.Collect(maps.Keys(v.Objects.RunsIn(object))))
		default:
			lacksBundle = true
		}
	}
	renew := func(why *wire.RenewCheckpoints, kept []*wire.Checkpoint, lacksLog bool) {
		for _, saved := range kept {
			for _, file := range saved.Files {
				if slices.ContainsFunc(file.Parts, func(part string) bool { return lacking[part] }) {
					why.BadFiles = append(why.BadFiles, file.ID())
				}
			}
		}
		if lacksLog {
			why.Through = v.meta.Epoch
		}
		if lacksLog || len(why.BadFiles) > 0 {
			repairs.Renewals = append(repairs.Renewals, why)
		}
	}
	archived, _ := archive.Parse(v.meta.Archived)
	renew(&wire.RenewCheckpoints{}, v.Checkpoints.Of(nil), own.Reach(v.Checkpoints.Of(nil)) < archived.After)
	for shard := range v.meta.Cluster.Live().All() {
		renew(&wire.RenewCheckpoints{Shards: []uint32{shard}}, v.Checkpoints.Of(&shard), lacksBundle)
	}
	return repairs
}
