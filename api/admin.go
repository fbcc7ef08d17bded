package api

import (
	"strings"
	"time"
)

// SignedIn stands for every user, among a repository's readers.
const SignedIn = "user:*"

// Team is the body of PUT /api/v1/teams/{name}.
type Team struct {
	Members []string `json:"members"`
}

// TeamPatch is the body of PATCH /api/v1/teams/{name}. Other members stay as they are.
type TeamPatch struct {
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
}

// TeamState is the answer of GET /api/v1/teams/{name}.
type TeamState struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
	// Version changes with each write, and is also the answer's ETag.
	Version string `json:"version"`
	// Cursor is set if further members follow.
	Cursor string `json:"cursor,omitempty"`
}

// TeamList is a page of GET /api/v1/teams.
type TeamList struct {
	Teams  []string `json:"teams"`
	Cursor string   `json:"cursor,omitempty"`
}

// Session is the answer of GET /api/v1/session: who the caller is.
type Session struct {
	// User is empty for the admin and for an anonymous caller.
	User  string `json:"user"`
	Admin bool   `json:"admin"`
	// Name is what the provider called the user when they signed in. It is only for showing.
	Name string `json:"name,omitempty"`
	// Push is set for a token that can only push, to these owners.
	Push []string `json:"push,omitempty"`
	// ByProvider says that the caller signed in there, and so can make tokens.
	ByProvider bool `json:"by_provider,omitzero"`
	// SignIn is set if users can sign in at a provider.
	SignIn *SignInOffer `json:"sign_in,omitempty"`
	// SignInRequired says that anonymous callers read nothing.
	SignInRequired bool `json:"sign_in_required,omitzero"`
}

// Status is the answer of GET /api/v1/status, for the admin. Bytes are of one replica.
type Status struct {
	// Version is that of the gateway that answered.
	Version string      `json:"version"`
	Shards  ShardStatus `json:"shards"`
	Repos   int64       `json:"repos"`
	// Refs counts the branches and tags beside the default branches, and RefFiles their files.
	Refs     int64 `json:"refs,omitzero"`
	RefFiles int64 `json:"ref_files,omitzero"`
	// Blobs and ContentBytes count the stored contents, and IndexBytes is all that is stored for them.
	// Until a merge they include dead content, and a second copy of what two pushes brought at once.
	Blobs        int64 `json:"blobs"`
	ContentBytes int64 `json:"content_bytes"`
	IndexBytes   int64 `json:"index_bytes"`
	// SpreadBlobs counts the contents whose locations are divided among the shards. The empty file is one.
	SpreadBlobs   int         `json:"spread_blobs,omitzero"`
	PendingPushes int64       `json:"pending_pushes"`
	Lag           Lag         `json:"lag"`
	Stale         Stale       `json:"stale,omitzero"`
	Machines      []Machine   `json:"machines"`
	SlowQueries   []SlowQuery `json:"slow_queries,omitempty"`
	Log           LogStatus   `json:"log"`
	// Syncs has the first of those that fail, or that have stale repositories.
	Syncs []Sync `json:"syncs,omitempty"`
	// Lease is set if permissions are copied from a code host.
	Lease Lease `json:"lease,omitzero"`
	// DamagedRepos counts the repositories that have lost data, and Damaged names the first MaxDamaged.
	DamagedRepos int64    `json:"damaged_repos"`
	Damaged      []string `json:"damaged,omitempty"`
	// Repairing counts the shards, and the catalog, whose copy in the object store is being written again.
	Repairing int `json:"repairing"`
	// Reindexing means that shards are indexing the definitions and words of what an earlier release stored, and have
	// ReindexBytes of content to go. The upgrade can't be finished until then. If it skipped a release, a shard is missing until one of its replicas is done.
	Reindexing   bool  `json:"reindexing"`
	ReindexBytes int64 `json:"reindex_bytes"`
	// Replicas is how many each shard is to have.
	Replicas int `json:"replicas"`
	// Zones is empty if no shard process has one.
	Zones []Zone `json:"zones,omitempty"`
	// Outage means that over half of the machines are down. Their replicas aren't rebuilt unless they are drained.
	Outage bool `json:"outage"`
	// Format is the cluster's. Upgrade is nil unless some process knows a later one.
	Format  int      `json:"format"`
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// LastBackup is the moment that the newest backup holds, or zero if none is known. BackupStale means that it is over a day old.
	LastBackup  time.Time `json:"last_backup,omitzero"`
	BackupStale bool      `json:"backup_stale"`
	// BackupFollower is nil unless a backup follows the cluster, or did in the last week.
	BackupFollower *BackupFollower `json:"backup_follower,omitempty"`
	// AuditFailing means that the gateway which answered couldn't write its last audit line, and so refuses reads.
	AuditFailing bool `json:"audit_failing,omitzero"`
	// Catalogs are the addresses of those that are up, and have caught up with the log.
	Catalogs []string     `json:"catalogs"`
	Etcd     []EtcdMember `json:"etcd"`
	// NextEtcd is the one that some catalog was given to move the log to, until it has moved.
	NextEtcd []EtcdMember `json:"next_etcd,omitempty"`
	// NeededHosts must not be stopped now. Any one other host may be.
	NeededHosts []NeededHost `json:"needed_hosts"`
	// Batches divides all other hosts. Those of one batch, or any part of it, may be stopped together now.
	// While replicas move and nothing holds them, each has one host.
	Batches [][]string `json:"batches"`
	// MovesHeld says that a HoldRequest is in force, and Restarting has its hosts.
	MovesHeld  bool     `json:"moves_held,omitempty"`
	Restarting []string `json:"restarting,omitempty"`
	// Processes lists those that run, of every role.
	Processes []Process `json:"processes"`
}

// EtcdMember is one of the servers that hold the log.
type EtcdMember struct {
	Address string `json:"address"`
	State   string `json:"state"`
}

// The states of an EtcdMember. One that has restarted counts as down until the others have admitted it.
const (
	MemberLeader   = "leader"
	MemberFollower = "follower"
	MemberNoLeader = "no_leader"
	MemberDown     = "down"
)

// DescribeEtcd lists members with their states, for people.
func DescribeEtcd(members []EtcdMember) string {
	var parts []string
	for _, m := range members {
		parts = append(parts, m.Address+" "+strings.ReplaceAll(m.State, "_", " "))
	}
	return strings.Join(parts, ", ")
}

// NeededHost is a host whose loss would stop the cluster, or leave shards missing.
type NeededHost struct {
	Host   string `json:"host"`
	Reason string `json:"reason"`
}

// LogStatus says which catalog leads, and how far the log has got, in epochs.
type LogStatus struct {
	Leader        string `json:"leader"`
	LeaderVersion string `json:"leader_version"`
	Head          uint64 `json:"head"`
	Visible       uint64 `json:"visible"`
	// Snapshots before SnapshotHorizon have expired, and unused objects before ObjectHorizon are collected.
	SnapshotHorizon uint64 `json:"snapshot_horizon"`
	ObjectHorizon   uint64 `json:"object_horizon"`
}

// ShardStatus counts shards by their state.
type ShardStatus struct {
	// Total is how many searches ask, and Target how many the cluster is to have.
	Total   int `json:"total"`
	Target  int `json:"target"`
	Serving int `json:"serving"`
	// Replicated counts the shards with all their replicas serving.
	Replicated int `json:"replicated"`
	// Merging counts those with background work to do.
	Merging int `json:"merging"`
	// WithoutRoom counts those that lack a replica which no machine has the free space to build, or none in a zone that may have it.
	WithoutRoom int `json:"without_room"`
	// PostponedChanges counts the repositories and refs whose new settings hold, and whose files wait for room to be filed under them.
	PostponedChanges int `json:"postponed_changes,omitzero"`
	// LargestBytes is the content of the largest. If that is near the limit, Advised is the count to resize to.
	LargestBytes int64 `json:"largest_bytes"`
	Advised      int   `json:"advised,omitempty"`
	// Split is set until the cluster has reached its target, and has dropped the shards that it split.
	Split *Split `json:"split,omitempty"`
}

// Machine is a shard process, and the machine that it runs on.
type Machine struct {
	Name     string `json:"name"`
	Machine  string `json:"machine"`
	Address  string `json:"address"`
	Up       bool   `json:"up"`
	Draining bool   `json:"draining"`
	Zone     string `json:"zone,omitempty"`
	// Unreachable means that it reports, and that its gateway can't call it at Address.
	Unreachable bool `json:"unreachable,omitzero"`
	// Weight is what its part of the load is in proportion to.
	Weight float64 `json:"weight"`
	// Version is empty if it has been down since this catalog began to lead.
	Version string `json:"version"`
	// Shards counts the replicas placed on it, and Serving those that are caught up.
	Shards  int `json:"shards"`
	Serving int `json:"serving"`
	// WaitsForRoom has the work that its disk has no room for.
	WaitsForRoom []RoomWait `json:"waits_for_room,omitempty"`
	// SetAsideBytes is what its folders in set-aside take, if its disk is short of room. Only an operator removes them.
	SetAsideBytes int64 `json:"set_aside_bytes,omitzero"`
}

// RoomWait is work that a shard process holds back until its disk has more free space.
type RoomWait struct {
	// Work is "pushes", "copies", "splits", "merges" or "upgrades".
	Work string `json:"work"`
	// Bytes is about how much more it needs.
	Bytes int64 `json:"bytes"`
}

// IsWell reports whether the process is up, can be called, and serves all its replicas.
func (m Machine) IsWell() bool { return m.Up && !m.Unreachable && m.Serving == m.Shards }

// SlowQuery is one of the slowest recent searches on the gateway that answered.
type SlowQuery struct {
	Query  string  `json:"query"`
	TookMS float64 `json:"took_ms"`
	// Caller is "admin", "user:NAME" or "address:IP".
	Caller string `json:"caller"`
	Work   Work   `json:"work"`
}

// DrainRequest is POST /api/v1/machines/{name}/drain, and its answer. Shards move off a draining machine.
type DrainRequest struct {
	Machine  string `json:"-"`
	Draining bool   `json:"draining"`
}

// HoldRequest is PUT /api/v1/cluster/hold, and its answer. For so long from now, no shard loses a replica that works, so the status's batches stay safe. Zero ends the hold.
type HoldRequest struct {
	Seconds int `json:"seconds"`
	// Hosts narrows the hold to one of those batches: a replica may then go if its shard keeps one outside the batch.
	Hosts []string `json:"hosts,omitempty"`
}

const (
	// MaxHold is the longest that one request holds moves.
	MaxHold = 24 * time.Hour
	// HoldFormat is the first format of a cluster that takes a HoldRequest.
	HoldFormat = 8
)

// MaxMismatches ends a verification: by then the cause is not one repository's.
const MaxMismatches = 1000

// VerifyRequest is the optional body of POST /api/v1/verify.
type VerifyRequest struct {
	// InParts ends the answer after a few seconds, with a cursor. All parts have the first one's snapshot, if each is asked for at once.
	InParts bool   `json:"in_parts,omitzero"`
	Cursor  string `json:"cursor,omitempty"`
}

// VerifyReport is the answer of POST /api/v1/verify, which compares every
// repository's stored tree with what the shards hold.
type VerifyReport struct {
	Snapshot string `json:"snapshot"`
	Repos    int64  `json:"repos"`
	Files    int64  `json:"files"`
	// With shards missing, the comparison proves nothing.
	Shards     Shards     `json:"shards"`
	Mismatches []Mismatch `json:"mismatches"`
	// These repositories weren't compared: Damaged have lost data, and BadTrees have a stored tree that is absent or corrupt.
	Damaged  []string `json:"damaged,omitempty"`
	BadTrees []string `json:"bad_trees,omitempty"`
	// Cursor is set if another part follows.
	Cursor string `json:"cursor,omitempty"`
}

// Mismatch is a repository whose files on the shards aren't those of its stored tree.
type Mismatch struct {
	Repo         string `json:"repo"`
	Commit       string `json:"commit"`
	StoredFiles  int64  `json:"stored_files"`
	IndexedFiles int64  `json:"indexed_files"`
}

// ErrorResponse is the body of every answer whose status isn't 200.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

// MovedEtcd is the answer to POST /api/v1/etcd/move.
type MovedEtcd struct {
	// Etcd has the addresses of the members that now hold the log.
	Etcd []string `json:"etcd"`
}

// BackupFollower describes a backup that follows the cluster.
type BackupFollower struct {
	// LagSeconds is at least the age of the oldest write that it lacks. Behind means that this is over a minute.
	LagSeconds int  `json:"lag_seconds"`
	Behind     bool `json:"behind"`
}
