package api

import "time"

const (
	// MaxTopics is how many topics a repository may have.
	MaxTopics = 20
	// MaxTopicBytes is how long each may be.
	MaxTopicBytes = 255
	// MaxReposInGroups is how many readable repositories a query's globs, subgroups and topics may select together.
	MaxReposInGroups = 100_000
)

// RepoSettings is the body of PUT /api/v1/repos/{owner/name}.
type RepoSettings struct {
	Public bool `json:"public"`
	// Readers holds entries such as "user:u1" and "team:acme/eng".
	Readers  []string `json:"readers,omitempty"`
	Stars    int      `json:"stars"`
	Fork     bool     `json:"fork"`
	Archived bool     `json:"archived"`
	// Topics are what topic: selects by. Each matches [a-z0-9-]+.
	Topics []string `json:"topics,omitempty"`
	// Source is as in PushHeader. If it is nil, the repository keeps the one that it has.
	Source *string `json:"source,omitzero"`
	// Origin stands in for Source, and says more.
	Origin *Origin `json:"origin,omitzero"`
	// WebURL, too, is kept if it is nil.
	WebURL *WebURL `json:"web_url,omitzero"`
	// History, too, is kept if it is empty.
	History History `json:"history,omitempty"`
	RefFate
}

// RefFate says what a write of settings does with the repository's branches and tags. If there are
// any, a write that changes the source to another repository's must set one of the two.
type RefFate struct {
	KeepRefs bool `json:"keep_refs,omitzero"`
	DropRefs bool `json:"drop_refs,omitzero"`
}

// RepoPatch is the body of PATCH /api/v1/repos/{owner/name}. A nil field stays as it is.
type RepoPatch struct {
	Name     *string   `json:"name,omitzero"`
	Public   *bool     `json:"public,omitzero"`
	Readers  *[]string `json:"readers,omitzero"`
	Stars    *int      `json:"stars,omitzero"`
	Fork     *bool     `json:"fork,omitzero"`
	Archived *bool     `json:"archived,omitzero"`
	Topics   *[]string `json:"topics,omitzero"`
	Source   *string   `json:"source,omitzero"`
	Origin   *Origin   `json:"origin,omitzero"`
	WebURL   *WebURL   `json:"web_url,omitzero"`
	History  *History  `json:"history,omitzero"`
	// DefaultHistory records a follower's --history. A History that comes with it is that flag's doing, and doesn't become Repo.ChosenHistory.
	// Without one, a setting that differs from the flag does.
	DefaultHistory *History `json:"default_history,omitzero"`
	// Check changes the evidence of what is indexed already.
	Check *SourceCheck `json:"check,omitzero"`
	// Unconfirmed is as in PushHeader, for all that is indexed already.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
	// Confirm vouches for all that has EvidenceNone. It must be the acknowledged commit, or the change is refused with CodeChanged.
	Confirm string `json:"confirm,omitzero"`
	RefFate
}

// Change is the answer to a write of a repository's settings, or of a team.
type Change struct {
	// Version is the new version, which is also the answer's ETag.
	Version string `json:"version"`
	// Pending says that the readers who were added still wait for an earlier push to be
	// searchable, and see the repository as not yet indexed. Or else it is Repo.ReadersWait.
	Pending bool `json:"pending,omitzero"`
}

// Deletion is the answer of DELETE /api/v1/repos/{owner/name}.
type Deletion struct {
	// Deleted is the name, as the request gave it.
	Deleted string `json:"deleted"`
}

// Repo is the answer of GET /api/v1/repos/{owner/name}. A commit is "" where there is none.
type Repo struct {
	Name               string   `json:"name"`
	Public             bool     `json:"public"`
	AcknowledgedCommit string   `json:"acknowledged_commit"`
	IndexedCommit      string   `json:"indexed_commit"`
	LagSeconds         float64  `json:"lag_seconds"`
	Stars              int      `json:"stars"`
	Fork               bool     `json:"fork"`
	Archived           bool     `json:"archived"`
	WebURL             WebURL   `json:"web_url,omitempty"`
	Topics             []string `json:"topics,omitempty"`
	// Branch is the default branch's name at the acknowledged commit, if a push has given it.
	Branch string `json:"branch,omitempty"`
	// Damaged says that it has lost data. It is left out of all answers until a full push, which may be of the same commit.
	Damaged bool `json:"damaged,omitzero"`
	// NeedsDates says that the cluster would store dates, and that no push has vouched for all of them. It is shown to those who may push.
	NeedsDates bool `json:"needs_dates,omitzero"`
	// The fields from here to CloneOrigin are shown to those who may push. Shared says that it is public or has readers.
	Shared bool `json:"shared,omitzero"`
	// Standing is that of the default branch. ReadersWait says that it is shared, and that its Standing withholds it from them.
	Standing
	ReadersWait bool `json:"readers_wait,omitzero"`
	// Unconfirmed says that it waits for RepoPatch.Confirm, since no source will check it.
	Unconfirmed bool        `json:"unconfirmed,omitzero"`
	CloneOrigin CloneOrigin `json:"clone_origin,omitzero"`
	// History is empty if it is off, or the caller can neither read nor push it.
	History History `json:"history,omitempty"`
	// DefaultHistory is the last flag that a follower has applied, or "". ChosenHistory is the last setting that anyone else has given, which no
	// follower exceeds. They are shown to those who may push, once the cluster keeps them.
	DefaultHistory *History `json:"default_history,omitzero"`
	ChosenHistory  History  `json:"chosen_history,omitempty"`
	// HistoryCommit comes with History. It is the last mainline commit that the history has, or "" if it has none yet.
	HistoryCommit *string `json:"history_commit,omitzero"`
	// HistoryChain is shown to those who may push. It is a hash of the mainline up to HistoryCommit, or UncheckedChain, or "" with no commit.
	HistoryChain *string `json:"history_chain,omitzero"`
	// HistoryWithheld says that the history needs a push, even if HistoryCommit is the branch's.
	HistoryWithheld bool `json:"history_withheld,omitzero"`
	// LastChecked is when a sync last found it in step with its source. Stale says that this is longer ago than the sync allows.
	LastChecked time.Time `json:"last_checked,omitzero"`
	Stale       bool      `json:"stale,omitzero"`
	// Sync names that sync, and SyncError is its last failure. They are shown to the admin only.
	Sync      string `json:"sync,omitempty"`
	SyncError string `json:"sync_error,omitempty"`
	// SourceConfirmed says that the admin's own push created it or took it over from this source. It is shown to the admin only.
	SourceConfirmed bool `json:"source_confirmed,omitzero"`
	// Readers, Source, Origin and Version are shown to the admin only.
	Readers []string `json:"readers,omitempty"`
	Source  string   `json:"source,omitempty"`
	Origin  Origin   `json:"origin,omitzero"`
	// Version changes with the settings, and is also the answer's ETag.
	Version string `json:"version,omitempty"`
}

// RepoList is the answer of GET /api/v1/repos[?cursor=&limit=], for the admin,
// and of GET /api/v1/readable[?owner=&cursor=&limit=], for anyone.
type RepoList struct {
	Repos []Repo `json:"repos"`
	// Cursor is empty on the last page.
	Cursor string `json:"cursor"`
}

// FormerName is a name that a repository with a source has lost, by a rename or a deletion.
type FormerName struct {
	// Name, Source, Origin and Commit are what it had then.
	Name    string `json:"name"`
	Source  string `json:"source"`
	Origin  Origin `json:"origin"`
	Commit  string `json:"commit"`
	Deleted bool   `json:"deleted"`
	// CurrentName is empty after a deletion, and if the caller's token can't push there.
	CurrentName string `json:"current_name,omitempty"`
}

// FormerNameList is the answer of GET /api/v1/former-names[?name=&cursor=].
type FormerNameList struct {
	Names []FormerName `json:"names"`
	// Cursor is empty on the last page.
	Cursor string `json:"cursor"`
}

// The types of a TreeEntry.
const (
	EntryFile   = "file"
	EntryFolder = "folder"
)

// Tree is the answer of GET /api/v1/tree?repo=&path=[&snapshot=]: one folder's entries.
type Tree struct {
	Repo    string      `json:"repo"`
	Commit  string      `json:"commit"`
	Path    string      `json:"path"`
	Entries []TreeEntry `json:"entries"`
	// Truncated says that the folder has more entries than are listed.
	Truncated bool `json:"truncated"`
}

// TreeEntry is a file or a folder within a Tree.
type TreeEntry struct {
	Name string `json:"name"`
	// NameBase64 holds the exact bytes of a name that isn't UTF-8.
	NameBase64 []byte `json:"name_base64,omitempty"`
	Type       string `json:"type"`
	Blob       string `json:"blob,omitempty"`
}
