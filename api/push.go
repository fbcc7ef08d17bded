package api

import (
	"strings"
	"time"
	"unicode/utf8"
)

// PushHeader is the first line of POST /api/v1/push.
type PushHeader struct {
	// Repo is a repository's name, for its default branch, or the LongName of another branch, a tag or HistoryRef.
	Repo string `json:"repo"`
	// Branch names the default branch, such as "main". Without it the name stays. A push to a ref has none.
	Branch string `json:"branch,omitempty"`
	// Commit is opaque to Spur.
	Commit string `json:"commit"`
	// Base must be the last acknowledged commit, or "" for none yet. Only a
	// full push may leave it out, and then overwrites whatever is there.
	// A push to a history keeps it up to Base, which is any of its mainline commits or "", and replaces the rest.
	Base *string `json:"base,omitzero"`
	// Full says that the lines are the whole tree, not changes to Base.
	Full bool `json:"full"`
	// Files counts the lines that follow, so that a cut-off body is refused.
	Files int `json:"files"`
	// FastForward is the sender's word that the commit which this push replaces on the default branch is an ancestor of Commit,
	// by first parents. Any other new commit withholds the repository's history, until that is pushed again.
	FastForward bool `json:"fast_forward,omitzero"`
	// Unfinished says that a history's commits stop short of Commit, since one push can't hold them all.
	// The history is withheld until a later push, whose Base is the last of them, reaches Commit.
	Unfinished bool `json:"unfinished,omitzero"`
	// MayRepeat is for a push to a history from a shallow clone, which can't tell whether a side commit was merged before. Any that was is passed over.
	MayRepeat bool `json:"may_repeat,omitzero"`
	// Chain is for a push to a history: the Repo.HistoryChain that its sender read. It is refused if another push has changed that.
	Chain *string `json:"chain,omitzero"`
	// Date is that of each line which has none.
	Date time.Time `json:"date,omitzero"`
	// Dates is the sender's word that no date is left out. Without it, Repo.NeedsDates is set.
	Dates DateCoverage `json:"dates,omitempty"`
	// Key is a random string, which is the same each time that this push is sent. A token that can only push
	// can repeat no push but its own, and must then give that push's key, if it had one.
	Key string `json:"key,omitempty"`
	// Source says where the files come from, and is opaque to Spur. A repository without a
	// source takes this one. One with another refuses the push, unless TakeOver is set.
	Source string `json:"source,omitempty"`
	// Origin stands in for Source, and must then be the repository's in every field.
	Origin   *Origin `json:"origin,omitzero"`
	TakeOver bool    `json:"take_over,omitzero"`
	// DropRefs deletes the repository's branches and tags in the same write, since they are of other code.
	DropRefs bool `json:"drop_refs,omitzero"`
	// KeepRefs goes with TakeOver, and keeps the branches and tags, since the same project has moved.
	KeepRefs bool `json:"keep_refs,omitzero"`
	// Evidence says what vouches for the commit. A push that names a source needs some if the repository is public or has readers as it lands.
	Evidence Evidence `json:"evidence,omitempty"`
	// Guess and Unconfirmed are for a push that states no Evidence, and for a cluster whose upgrade isn't finished.
	// They stand for EvidencePath and EvidenceNone.
	Guess       bool `json:"guess,omitzero"`
	Unconfirmed bool `json:"unconfirmed,omitzero"`
	// Settings are those of the repository, which the push must then create. If there is one already, the
	// push is refused with CodeChanged, unless it repeats the last. Only the admin may send them.
	Settings *FirstSettings `json:"settings,omitzero"`
}

// DateCoverage says which files' dates a push gives.
type DateCoverage string

// The coverages.
const (
	AllDates DateCoverage = "all"
	// ChangedDates are those that differ from the base's.
	ChangedDates DateCoverage = "changed"
)

// FirstSettings are the RepoSettings that a push can carry. The header has the source itself.
type FirstSettings struct {
	Public   bool     `json:"public,omitzero"`
	Readers  []string `json:"readers,omitempty"`
	Stars    int      `json:"stars,omitzero"`
	Fork     bool     `json:"fork,omitzero"`
	Archived bool     `json:"archived,omitzero"`
	WebURL   *WebURL  `json:"web_url,omitzero"`
	History  History  `json:"history,omitempty"`
}

// PushLine is one file of a push. It has Path or PathBase64, may have Attributes and a Date, and has exactly one of the other fields.
// In a push that isn't full it may instead have only a Date, which it gives to the file at that path, if there is one.
//
// In a push to a history, each file is a patch, and follows a line that has its Commit and no path.
type PushLine struct {
	// Commit comes with its Date. It is on the mainline, with its first Parent if it has one. Or it is a Side commit of the next that is.
	Commit string `json:"commit,omitempty"`
	Parent string `json:"parent,omitempty"`
	Side   bool   `json:"side,omitzero"`
	// Merged is for a mainline commit's patch. It says that each of its lines is in a patch of that commit's side commits, to the same path.
	Merged bool `json:"merged,omitzero"`
	// Except goes with Merged, and has up to MaxOwnRanges ranges of lines that aren't, as a first and a last number. Those of removed lines are negative.
	Except [][2]int32 `json:"except,omitempty"`

	Path       string `json:"path,omitempty"`
	PathBase64 []byte `json:"path_base64,omitempty"`

	Content *string `json:"content,omitzero"`
	// ContentBase64 is present when it isn't nil, even if it is empty.
	ContentBase64 []byte `json:"content_base64,omitzero"`
	// Blob is the id of content that is searchable now, came earlier in this push, or is at this path already.
	Blob      string `json:"blob,omitempty"`
	Symlink   bool   `json:"symlink,omitzero"`
	Oversized bool   `json:"oversized,omitzero"`
	Delete    bool   `json:"delete,omitzero"`

	// Attributes are part of the file: a line without them takes away those that the path had.
	Attributes Attributes `json:"attributes,omitzero"`
	// Date is when the content last changed. Without one, unchanged content keeps its date. One before 1970, or over a day from now, is unknown.
	Date time.Time `json:"date,omitzero"`
}

// Attributes override Linguist's rules for one path in one repository, as .gitattributes does on GitHub.
// What is nil or empty is left to the rules.
type Attributes struct {
	Vendored  *bool `json:"vendored,omitzero"`
	Generated *bool `json:"generated,omitzero"`
	Test      *bool `json:"test,omitzero"`
	// Language is a name or an alias from Linguist, in any case. One that Spur doesn't know is ignored.
	Language string `json:"language,omitempty"`
}

// PushResponse acknowledges a push: it is durable.
type PushResponse struct {
	Repo   string `json:"repo"`
	Commit string `json:"commit"`
	// Searchable says that every later search sees the push.
	Searchable bool `json:"searchable"`
	// HistoryCommit is as in Repo. So is HistoryChain, which only a push to the history gets.
	HistoryCommit *string `json:"history_commit,omitzero"`
	HistoryChain  *string `json:"history_chain,omitzero"`
}

// MaxBlobList bounds a BlobList sent to the server, to about 4 MB of JSON.
const MaxBlobList = 100_000

// BlobList is both the body and the answer of POST /api/v1/blobs/missing.
type BlobList struct {
	Blobs []string `json:"blobs"`
}

// EncodePath returns the "path" and "path_base64" of a path's bytes. The
// second is nil if the path is UTF-8.
func EncodePath(raw string) (readable string, exact []byte) {
	if utf8.ValidString(raw) {
		return raw, nil
	}
	return strings.ToValidUTF8(raw, "\uFFFD"), []byte(raw)
}

// DecodePath undoes EncodePath.
func DecodePath(readable string, exact []byte) string {
	if len(exact) > 0 {
		return string(exact)
	}
	return readable
}

// FolderCommit begins the commit that `spur push` gives a plain folder.
const FolderCommit = "folder-"

// NoCommit is the commit of a repository whose last branch was deleted, as it is in git's own protocol.
const NoCommit = "0000000000000000000000000000000000000000"
