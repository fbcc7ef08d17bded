// Package objstore keeps immutable, uniquely named objects in a folder or on an
// S3 server. An object whose Put has returned survives a power cut, and a
// reader never sees part of one.
package objstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// MaxObject is the size limit, which lets every object be one request held in
// memory. The bundle of one incompressible 100 MiB file must fit.
const MaxObject = 160 << 20

var (
	// ErrNotFound means that the store has no such object.
	ErrNotFound = errors.New("object not found")
	// ErrRange means that the object lacks some of the bytes asked for.
	ErrRange = errors.New("range is outside the object")
	// ErrNoStore means that a folder holds no store. It says nothing about any object.
	ErrNoStore = errors.New("no object store is there; is its disk mounted?")
)

// Store is safe for concurrent use, also by many processes.
type Store interface {
	// Put stores data under a name from NewName, and doesn't keep the slice. The
	// store picks the name because no name may be written twice, even with the same
	// bytes: on Garage, a second write that is cut off can erase the first. So a
	// call may leave copies under other names, for garbage collection. AreOfOnePut tells them.
	Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (name string, err error)
	// Get returns exactly length bytes from offset, or with length -1 all from offset on.
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// Stamp returns the store's own record of when an object was put there. Every process is given
	// the same one. No tool that copies files or objects can keep it, though a snapshot of the disk does.
	Stamp(ctx context.Context, name string) (int64, error)
	// Delete succeeds for an absent object too. An object whose name Put returned can't
	// be read afterwards. A copy that a cancelled attempt left may be on too few of
	// Garage's hosts for Delete to find, so the collector must list the store again later.
	Delete(ctx context.Context, name string) error
	// List names, in any order, every object that exists throughout the call, and
	// perhaps some that were just deleted.
	// It stops at each's first error. each may call the store.
	List(ctx context.Context, each func(name string) error) error
	// ListArchive is List for the objects that were put with Archive as their
	// cluster. Its cost doesn't depend on the number of others.
	ListArchive(ctx context.Context, each func(name string) error) error
	// PutAs stores a copy of another store's object under the same name. On Garage
	// an attempt that was cut off may erase a later one, even after the call: see OnUnanswered.
	PutAs(ctx context.Context, name string, data []byte) error
}

type unansweredKey struct{}

// OnUnanswered has PutAs call tell for each failed attempt that may yet reach the store, also if a later one succeeds.
func OnUnanswered(ctx context.Context, tell func()) context.Context {
	return context.WithValue(ctx, unansweredKey{}, tell)
}

func tellUnanswered(ctx context.Context) {
	if tell, ok := ctx.Value(unansweredKey{}).(func()); ok {
		tell()
	}
}

// Archive stands in place of a cluster's id in the names of the log's archive,
// which must be found by one who knows nothing but the store.
const Archive = "_log"

// InArchive reports whether an object belongs to the log's archive.
func InArchive(name string) bool { return strings.HasPrefix(name, Archive+".") }

const (
	// A name ends in randomLength letters of base 32. The last attemptLength of them tell the attempts of one Put apart, and the
	// other 65 bits tell the Puts of one epoch apart.
	randomLength  = 16
	attemptLength = 3
	base32Letters = "abcdefghijklmnopqrstuvwxyz234567"
)

// NewName returns a name that was never used. begun is an epoch read before the
// object was begun, by which garbage collection tells its age. cluster and kind
// hold only letters, digits, "-" and "_".
func NewName(cluster, kind string, begun uint64) string {
	return fmt.Sprintf("%s.%s.%d.%s", cluster, kind, begun, strings.ToLower(rand.Text()[:randomLength]))
}

// NameOfAttempt returns the name under which a Put that has drawn a name makes an attempt. Attempts count from 0, and the first keeps the name.
func NameOfAttempt(drawn string, attempt int) string {
	name := []byte(drawn)
	for i := len(name) - attemptLength; i < len(name); i++ {
		digit := strings.IndexByte(base32Letters, name[i]) + attempt
		name[i] = base32Letters[digit%len(base32Letters)]
		attempt /= len(base32Letters)
	}
	return string(name)
}

// AreOfOnePut reports whether two objects were left by the same call of Put.
func AreOfOnePut(a, b string) bool {
	return len(a) == len(b) && strings.HasPrefix(a, b[:max(0, len(b)-attemptLength)])
}

// ParseName undoes NewName. ok is false for a name that NewName can't have made.
func ParseName(name string) (cluster, kind string, begun uint64, ok bool) {
	fields := strings.Split(name, ".")
	if len(fields) != 4 || len(fields[3]) != randomLength {
		return "", "", 0, false
	}
	begun, err := strconv.ParseUint(fields[2], 10, 64)
	return fields[0], fields[1], begun, err == nil
}

// safeName admits what is safe as a file name and in a URL.
var safeName = regexp.MustCompile(`^[\w-][\w.-]*$`)

// maxName is below every file system's limit.
const maxName = 200

func checkName(name string) error {
	if len(name) > maxName || !safeName.MatchString(name) {
		return fmt.Errorf("invalid object name %q", name)
	}
	return nil
}

// CheckPut refuses a name or a size that no Store takes.
func CheckPut(name string, data []byte) error {
	if len(data) > MaxObject {
		return fmt.Errorf("object %s has %d bytes, over the limit of %d", name, len(data), MaxObject)
	}
	return checkName(name)
}

// RangeLength returns how many bytes a Get reads from an object of the given size.
func RangeLength(name string, size, offset, length int64) (int64, error) {
	if offset < 0 || offset > size || length < -1 || length > size-offset {
		return 0, fmt.Errorf("%s has %d bytes, asked for %d at %d: %w", name, size, length, offset, ErrRange)
	}
	if length == -1 {
		return size - offset, nil
	}
	return length, nil
}
