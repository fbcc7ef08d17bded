// Package limits is the one table of what the public API accepts, and the checks
// of names against it. Input past a limit gets a quick refusal with a hint. A
// test holds docs/limits.md to these values.
package limits

import "time"

// Names. They are keys in the catalog and appear in every result, so they are short.
const (
	RepoNameBytes = 255
	// NameBytes bounds a user's or a team's name, and a commit.
	NameBytes = 255
	// SourceBytes holds a host's name and the longest path.
	SourceBytes = 4400
)

// Requests other than pushes.
const (
	// ReadRequestBytes bounds the body of a request that needs no right to write. It is several times the longest query and cursor.
	ReadRequestBytes = 1 << 20
	// RequestBytes holds the longest blob list. The next two keep a command within one log entry.
	RequestBytes = 8 << 20
	CommandBytes = 500 << 10
	Readers      = 10_000
	// TeamSize holds all accounts of a large code host.
	TeamSize = 5_000_000
	// TeamMembers in one request or page keep it to a few seconds.
	TeamMembers = 200_000
	// HeaderBytes holds a GET search with the longest query and cursor.
	HeaderBytes = 256 << 10
	// TokenLife is the longest that a user's token may last.
	TokenLife = 10 * 365 * 24 * time.Hour
	// Sessions is how many browsers one token keeps signed in. It bounds the rows that a user can make.
	Sessions = 100
	// OwnTokens is how many tokens a user may have and still make one. It bounds those rows too.
	OwnTokens = 100
	// Watches is how many a user may have.
	Watches = 100
	// ExportAge is how long after an export began it may still be resumed.
	ExportAge = time.Hour
	// FolderEntries is more than anyone scrolls through.
	FolderEntries = 5_000
	// GrantWaitTime is how long a change that adds readers waits for earlier pushes to be searchable.
	GrantWaitTime = 10 * time.Second
	// LeastBacklogBytes of pushes may wait to be indexed in any cluster, before large ones are held back.
	LeastBacklogBytes = 1 << 30
	// RefilingTime is how long the log waits for shards to prepare huge repositories' changes of access. A core prepares 400,000 files a second.
	RefilingTime = 45 * time.Second
	// TidyingBytes of files may come with a push's deletions on full disks, such as the change to .gitignore that keeps the files away.
	TidyingBytes = 64 << 10
	// RepoPage is the most repositories on one page of the list.
	RepoPage = 1_000
	// PrefixRepos is the most readable repositories among which a list looks for a prefix. The catalog reads a row of each.
	PrefixRepos = 10_000
	// Syncs bounds the reports that the catalog looks through for each search.
	Syncs = 10_000
)

// Pushes.
const (
	// PushFiles and PushPathBytes keep what a gateway holds of one push under a gigabyte.
	PushFiles     = 5_000_000
	PushPathBytes = 384 << 20
	// ShardPathBytes bounds the new paths that one push has for one shard, which takes about three times as much to index them.
	// It is 2 million paths of 100 bytes. A full shard has 6 million, from all repositories together.
	ShardPathBytes = 192 << 20
	// RepoOverlengthBytes bounds how far a repository's paths together go past OrdinaryPathBytes each.
	// Windows ends paths at about that length, so real repositories have few that are longer.
	RepoOverlengthBytes = 64 << 20
	OrdinaryPathBytes   = 256
	// PushBytes is the new content of one push. Its bundles' names must fit in one log entry.
	PushBytes = 80 << 30
	// LineBytes holds the largest file even if JSON's escapes triple it.
	LineBytes = 320 << 20
	// ZstdWindowBytes is the memory that a compressed body may ask for. Every level up to 21 fits.
	ZstdWindowBytes = 64 << 20
	// Pushes is how many of one token a gateway has open at once. It has twice as many places, so no token can take all.
	Pushes = 2_048
	// PushQueueTime is how long a push waits for its turn, and again for memory, before it gets 429.
	PushQueueTime = 30 * time.Second
	// PushTime is how long a push may take to arrive. Until it has, it keeps old data from being deleted.
	PushTime = time.Hour
	// PushLandTime is how long a stored push waits for the log. It outlasts the leader's checks of a store that takes 9 s for each request.
	// A store that is silent, or catalogs without a leader, are given up much sooner, by the step that waits for them.
	PushLandTime = time.Minute
	// PushWaitTime is how long wait=true waits for a push to be searchable.
	PushWaitTime = 60 * time.Second
	// StallTime is how long a client may neither send nor receive in the middle of a body.
	StallTime = 2 * time.Minute
)

// Replicas is the most that a shard may have. It bounds the map, which every gateway holds.
const Replicas = 3

// Shards bounds the map, which every gateway holds and the leader goes through for each entry.
const Shards = 1 << 16

// ShardBytes is the content up to which a replica with one core and 3.5 GB of memory meets the goals for speed. Nothing enforces it.
const ShardBytes = 10_000_000_000
