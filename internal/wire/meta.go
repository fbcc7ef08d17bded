package wire

import "time"

// HasFormat reports whether the cluster has reached a format. In the fold, that is the format of the entry being
// applied. A rule, field or command that a format added checks this, and otherwise acts as the earlier release did.
func (m *Meta) HasFormat(format uint32) bool { return m.Format >= format }

// LogTimeMs returns the log's time in Unix milliseconds. It never runs faster than real time, and each outage makes it
// fall further behind.
func (m *Meta) LogTimeMs() int64 { return m.BeganMs + int64(m.AgeUs/1000) }

// TimeSince returns how much the log has aged since an earlier age. The result is at least a millisecond, so that a
// reported lag is never zero.
func (m *Meta) TimeSince(ageUs uint64) time.Duration {
	return max(time.Duration(m.AgeUs-ageUs)*time.Microsecond, time.Millisecond)
}

// ChoresDone returns the epoch through which the snapshot horizon's chores are done. The other horizons don't pass it.
func (m *Meta) ChoresDone() uint64 { return m.SnapshotHorizon - m.ChoresBehind }

// IsRetired reports whether a shard has been split, and only its halves remain.
func (m *Meta) IsRetired(shard uint32) bool { return shard < m.Cluster.GetSplits().GetRetired() }

// HoldsMoves reports whether a restart in batches has asked the leader to leave replicas where they are.
func (m *Meta) HoldsMoves() bool { return m.MovesHeldUntilMs > m.LogTimeMs() }
