package release

import (
	"errors"
	"fmt"
)

// A cluster has one format, which is that of its log's newest entry. It stands for all that processes share: the rules of the
// log, the messages between them, and what they put in the object store. A release serves clusters of OldestFormat to Format,
// and behaves as the cluster's format says. So two releases whose ranges overlap can run side by side, and either may replace
// the other, until `spur upgrade finish` raises the cluster's format. CONTRIBUTING.md says what a new format must do.
const (
	// Format is the newest that this release knows, and that of the clusters which it begins.
	Format = 8
	// OldestFormat is the oldest that it can serve. It converts an older cluster as it starts, which takes a full stop.
	OldestFormat = 7
	// ShardFormat is the format with which a shard's files last changed. A replica writes only those files, whatever
	// the cluster's format. But they stay on its own disk until the cluster has reached this one.
	ShardFormat = 7
)

var (
	// ErrTooNew marks stored data that is whole, and that only a later release can read. It is never a reason to repair or give up anything.
	ErrTooNew = errors.New("a later release of Spur wrote it")
	// ErrOutdated means that the cluster has gone on to a format which this release doesn't know. The process must end.
	ErrOutdated = errors.New("the cluster has finished an upgrade to a later release of Spur; install that here too")
)

// TooNew returns ErrTooNew for something that is of a version above the newest that is known.
func TooNew(what string, version, newest int) error {
	return fmt.Errorf("%s is of version %d, and this release reads up to %d: %w", what, version, newest, ErrTooNew)
}

// CheckCluster returns ErrOutdated if a cluster's format is above Format.
func CheckCluster(format uint32) error {
	if format > Format {
		return fmt.Errorf("%w (its format is %d, and this release knows up to %d)", ErrOutdated, format, Format)
	}
	return nil
}
