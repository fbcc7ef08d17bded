package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A store that lacks an object may only be the wrong store: an old one, or one whose name is mistyped.
// So the log names a marker, which no other store has. Each leader and each recovery stores a new one,
// and no backup copies it. List leaves it out.
// A copy of the store has the marker too, but with other stamps than those that the log records.

const (
	// markerCopies lets a store lose any one object.
	markerCopies = 2
	// adoptionLabel names an operator's word that a store without the marker is the cluster's all the same.
	adoptionLabel = "adopted"
	// uncheckedLabel names a note that stays until a leader has asked for the repair of all that an adopted store lacks.
	uncheckedLabel = "unchecked"
)

// ErrOtherStore means that a store works, and lacks the marker that the log names, or is refused for what else it lacks.
var ErrOtherStore = errors.New("this object store isn't the cluster's, or has lost its objects. " +
	"Give every process the same --store. If the cluster's store is lost, see `spur adopt-store` and `spur recover`")

// ErrCopy means that a store has the marker, and isn't where that was stored.
var ErrCopy = errors.New("this object store is a copy of the cluster's")

var errNoMarker = errors.New("no catalog has marked the cluster's store yet")

func markerLabel(cluster string) string { return cluster + "_marker" }

// WriteMarker stores a new marker, which counts once the log names it. begun is the log's newest epoch.
func WriteMarker(ctx context.Context, store objstore.Store, cluster string, begun uint64) (*wire.StoreMarker, error) {
	marker := &wire.StoreMarker{Id: rand.Uint64(), Begun: begun}
	for range markerCopies {
		name, err := store.Put(ctx, objstore.Archive, markerLabel(cluster), begun, []byte(magic))
		if err != nil {
			return nil, err
		}
		stamp, err := store.Stamp(ctx, name)
		if err != nil {
			return nil, err
		}
		marker.Copies, marker.Stamps = append(marker.Copies, name), append(marker.Stamps, stamp)
	}
	return marker, nil
}

// CheckMarker returns nil if a store has the marker, and ErrOtherStore if it says that it hasn't.
// No error of its own passes for damage.
func CheckMarker(ctx context.Context, store objstore.Store, marker *wire.StoreMarker) error {
	if marker == nil {
		return errNoMarker
	}
	failure := ErrOtherStore
	for _, name := range marker.Copies {
		_, err := store.Get(ctx, name, 0, -1)
		switch {
		case errors.Is(err, objstore.ErrNotFound):
		case err == nil, objstore.IsDamage(err):
			return nil
		default:
			failure = err
		}
	}
	return failure
}

// CheckOriginal is CheckMarker, but it returns ErrCopy for a copy of the store in which the marker was stored.
// An object that was overwritten counts as absent.
func CheckOriginal(ctx context.Context, store objstore.Store, marker *wire.StoreMarker) error {
	if marker == nil {
		return errNoMarker
	}
	verdict := ErrOtherStore
	for _, name := range marker.Copies {
		err := checkStamp(ctx, store, name, marker.Stamps)
		switch {
		case err == nil:
			return nil
		case !objstore.IsDamage(err) && !errors.Is(verdict, ErrCopy):
			verdict = err
		}
	}
	return verdict
}

// checkStamp tells one object of a marker that was copied from one that was overwritten, which also changes its stamp.
func checkStamp(ctx context.Context, store objstore.Store, name string, stamps []int64) error {
	stamp, err := store.Stamp(ctx, name)
	if err != nil || slices.Contains(stamps, stamp) {
		return err
	}
	data, err := store.Get(ctx, name, 0, -1)
	if err != nil {
		return err
	}
	if string(data) != magic {
		return frame.ErrDamaged
	}
	return ErrCopy
}

// KeepsTimes reports false if a store gives a later stamp for the marker at each look, as a proxy does that
// sends the present as Last-Modified. It takes over a second, since S3 counts those.
func KeepsTimes(ctx context.Context, store objstore.Store, marker *wire.StoreMarker) (keeps bool, err error) {
	for _, name := range marker.Copies {
		var first, second int64
		first, err = store.Stamp(ctx, name)
		if err != nil {
			continue
		}
		wait.Sleep(ctx, time.Second+time.Second/10)
		second, err = store.Stamp(ctx, name)
		return second <= first, err
	}
	return false, err
}

// Find returns nil if a store has an object, and objstore.ErrNotFound if it says that it hasn't. It reads none of its bytes.
func Find(ctx context.Context, store objstore.Store, name string) error {
	_, err := store.Get(ctx, name, 0, 0)
	return err
}

// HasEveryCopy reports whether a store gives each copy of a marker as it was stored.
func HasEveryCopy(ctx context.Context, store objstore.Store, marker *wire.StoreMarker) bool {
	return !slices.ContainsFunc(marker.Copies, func(name string) bool {
		data, err := store.Get(ctx, name, 0, -1)
		return err != nil || string(data) != magic
	})
}

// Probe returns nil if a store has the marker, and works.
func Probe(ctx context.Context, store objstore.Store, cluster string, marker *wire.StoreMarker, others ...objstore.Finder) error {
	if err := CheckMarker(ctx, store, marker); err != nil {
		return err
	}
	return objstore.Probe(ctx, store, cluster, others...)
}

// IsObjectsFault reports whether a read failed because of its object, and not because the store is down. That is a reason to
// replace the object from another copy, and none to give it up.
func IsObjectsFault(ctx context.Context, store objstore.Store, marker *wire.StoreMarker, failure error) bool {
	return objstore.IsDamage(failure) || errors.Is(failure, objstore.ErrUnread) && CheckMarker(ctx, store, marker) == nil
}

// Adopt lets a catalog take a store for the cluster's, whatever that lacks. judged is the epoch of the catalog whose loss the operator
// has accepted. The note ends with the next marker after that, so it excuses no later loss. With 0 it lasts until a leader deletes it.
func Adopt(ctx context.Context, store objstore.Store, judged uint64) error {
	for _, label := range []string{uncheckedLabel, adoptionLabel} {
		if _, err := store.Put(ctx, objstore.Archive, label, judged, []byte(magic)); err != nil {
			return err
		}
	}
	return nil
}

// Markers is what a store has of a cluster's markers.
type Markers struct {
	// Current holds the copies of the marker that was asked for.
	Current []string
	// Others holds those of all other markers.
	Others []string
	// Adoptions holds the notes that Adopt has left, and Adopted says that one of them still counts.
	Adoptions []string
	Adopted   bool
	// Unchecked holds the notes that say that the store may lack objects of which the log knows no loss.
	Unchecked []string
	// Objections names those of followers.
	Objections []string
	// HasGathered says that some machine has left a note for a recovery.
	HasGathered bool
}

// Outdated returns the others that were stored before an epoch. A later one may be a new leader's.
func (m Markers) Outdated(before uint64) []string {
	return slices.DeleteFunc(slices.Clone(m.Others), func(name string) bool {
		_, _, begun, _ := objstore.ParseName(name)
		return begun >= before
	})
}

// LastBegun returns the highest epoch at which one of the others was stored, or which a recovery has claimed by it.
func (m Markers) LastBegun() (last uint64) {
	for _, name := range m.Others {
		_, _, begun, _ := objstore.ParseName(name)
		last = max(last, begun)
	}
	return last
}

// ListMarkers looks for a cluster's markers. current may be nil.
func ListMarkers(ctx context.Context, store objstore.Store, cluster string, current *wire.StoreMarker) (found Markers, _ error) {
	err := store.ListArchive(ctx, func(name string) error {
		_, label, epoch, _ := objstore.ParseName(name)
		switch {
		case slices.Contains(current.GetCopies(), name):
			found.Current = append(found.Current, name)
		case label == adoptionLabel:
			found.Adoptions = append(found.Adoptions, name)
			found.Adopted = found.Adopted || epoch == 0 || epoch >= current.GetBegun()
		case label == uncheckedLabel:
			found.Unchecked = append(found.Unchecked, name)
		case label == objectionLabel(cluster):
			found.Objections = append(found.Objections, name)
		case label == gatheredLabel(cluster):
			found.HasGathered = true
		case label == markerLabel(cluster):
			found.Others = append(found.Others, name)
		}
		return nil
	})
	return found, err
}

// HasObjectOf reports whether a store has any of a cluster's data. It is for those of version 1, which kept no archive.
func HasObjectOf(ctx context.Context, store objstore.Store, cluster string) (bool, error) {
	found := errors.New("found")
	err := store.List(ctx, func(name string) error {
		if owner, _, _, _ := objstore.ParseName(name); owner == cluster {
			return found
		}
		return nil
	})
	if errors.Is(err, found) {
		return true, nil
	}
	return false, err
}
