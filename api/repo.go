package api

// RepoSettings is the body of PUT /api/v1/repos/{owner/name}.
type RepoSettings struct {
	Public bool `json:"public"`
	// Readers holds entries such as "user:u1" and "team:acme/eng".
	Readers  []string `json:"readers,omitempty"`
	Stars    int      `json:"stars"`
	Fork     bool     `json:"fork"`
	Archived bool     `json:"archived"`
}

// RepoPatch is the body of PATCH /api/v1/repos/{owner/name}. A nil field stays as it is.
type RepoPatch struct {
	Name     *string   `json:"name,omitzero"`
	Public   *bool     `json:"public,omitzero"`
	Readers  *[]string `json:"readers,omitzero"`
	Stars    *int      `json:"stars,omitzero"`
	Fork     *bool     `json:"fork,omitzero"`
	Archived *bool     `json:"archived,omitzero"`
}

// Repo is the answer of GET /api/v1/repos/{owner/name}. A commit is "" where there is none.
type Repo struct {
	Name               string  `json:"name"`
	Public             bool    `json:"public"`
	AcknowledgedCommit string  `json:"acknowledged_commit"`
	IndexedCommit      string  `json:"indexed_commit"`
	LagSeconds         float64 `json:"lag_seconds"`
	Stars              int     `json:"stars"`
	Fork               bool    `json:"fork"`
	Archived           bool    `json:"archived"`
	// Readers is shown to the admin only.
	Readers []string `json:"readers,omitempty"`
}

// RepoList is the answer of GET /api/v1/repos[?cursor=&limit=], for the admin.
type RepoList struct {
	Repos []Repo `json:"repos"`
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
