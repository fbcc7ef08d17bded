package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// Options adjusts a push.
type Options struct {
	// Public, if set, changes that one setting of the repository.
	Public *bool
	// CreatePublic makes the repository public if this push creates it.
	CreatePublic bool
	// History, if set, changes that setting. With IsStanding it is a follower's flag: see HistoryFlag.
	History    api.History
	IsStanding bool
	// WasHistoryApplied is HistoryFlag's WasApplied.
	WasHistoryApplied bool
	// Base, if set, is the only commit that may be replaced, or "" for none. It is for a caller that
	// has checked the source against that commit. If the server has another, the push fails with ErrMoved.
	// Such a caller has also located the source, and calls Push through Patiently.
	Base *string
	// Vouches, if set, reports whether the caller knows that a commit belongs in the repository, as a mirror does by its host's word.
	// A mirror's clone of a URL has no other proof.
	Vouches func(commit string) bool
	// ContinuesAny reports whether the remote behind a mirror's clone continues one of these commits. The clone is too shallow to tell.
	ContinuesAny func(commits []string) (bool, error)
	// WholeHistory, if set, returns a repository with all commits and trees of a ref, whose Name is "" for the default branch. It is asked if the source is too shallow to date its files.
	WholeHistory func(context.Context, git.Ref) (git.Repo, bool)
	// RefFate is the user's word on the refs that the repository has. Without it, see kinship.
	api.RefFate
	// Refs are pushed after the default branch. A caller that gives Base pushes them itself, with RefPush.
	Refs Selection
	// Wait returns only once the commit, the refs and the history are searchable.
	Wait bool
	// Progress, if set, is told the share of files sent so far, from 0 to 1.
	Progress func(share float64)

	// history, if set, is shared by the pushes of several refs.
	history *git.History
	// places is shared by sources that are pushed together.
	places places
	// isFollowed says that the caller reports stale repositories itself, for as long as they are.
	isFollowed bool
	// turns, if set, is shared by PushAll with the pushes that are running already.
	turns *turns
	// yields, if set, reports that the remaining refs should be left to a later push.
	yields func() bool
}

func (o Options) publishes() bool { return o.Public != nil && *o.Public }

func (o Options) closes() bool { return o.Public != nil && !*o.Public }

// ErrNoRest says that a folder of repositories has no other files worth a repository, and has none yet.
var ErrNoRest = errors.New("it has no other files")

// ErrMoved says that the server no longer has Options.Base.
var ErrMoved = errors.New("another push came first")

// errSourceMoved says that the repository's source changed during an upload, maybe only in its notes.
var errSourceMoved = errors.New("its source changed meanwhile")

// Result describes a push that the server has acknowledged.
type Result struct {
	Repo   string `json:"repo"`
	Commit string `json:"commit"`
	// Origin is the repository's, now. It is zero if the repository is left without a source.
	Origin api.Origin `json:"-"`
	// Changed is false if the server had the commit already.
	Changed bool `json:"changed"`
	Full    bool `json:"full"`
	// Files counts the paths sent, Uploaded those sent with their content, and Bytes that content.
	Files    int   `json:"files"`
	Uploaded int   `json:"uploaded"`
	Bytes    int64 `json:"bytes"`
	// Dated counts the files that got their dates, though the server had the commit already.
	Dated int `json:"dated,omitzero"`
	// DatesErr is why the server didn't take those. The push stands all the same.
	DatesErr error `json:"-"`
	// Oversized counts the files that can be found by their path only.
	Oversized  int  `json:"oversized"`
	Searchable bool `json:"searchable"`
	// Pending says that it was made public, but shows its new readers nothing until the commit is searchable.
	Pending bool `json:"pending,omitzero"`
	// Withheld says why Options.Public didn't apply, or is "".
	Withheld string `json:"-"`
	// OriginRef is the branch of the clone's origin that its readers follow, if it has any. Otherwise it is "".
	OriginRef string `json:"origin_ref,omitempty"`
	// Stale says why the repository is behind its clone, and what ends that. It is "" if it isn't behind.
	Stale string `json:"stale,omitempty"`
	// IsVouched says that the source has evidence for Commit.
	IsVouched bool `json:"-"`
	// IsWithheld says that its readers get none of it, and WithheldRefs has the refs that this push has taken from them.
	IsWithheld   bool     `json:"withheld,omitzero"`
	WithheldRefs []string `json:"withheld_refs,omitempty"`
	// TurnedPrivate says that it was public until this push found that its clone's origin refuses strangers.
	TurnedPrivate bool `json:"turned_private,omitzero"`
	RefOutcome
	// History is nil if the repository has none. HistoryErr is why that isn't up to date. The rest of the push stands all the same.
	History    *HistoryResult `json:"history,omitzero"`
	HistoryErr error          `json:"-"`
	// KeptHistory, unless it is empty, says why a standing --history has opened less than it asks for.
	KeptHistory string `json:"-"`

	// cue is Source.cueToAsk from before the origin was asked, or "" if it wasn't. It is set after an error too.
	cue string
	// awaited is Stale as the server is told it.
	awaited api.Awaited
	// needsAnswer says that the origin gave no commit.
	needsAnswer bool
	// audience is the repository's, as the push found it.
	audience audience
}

// waitFor takes an error for which IsWaiting holds.
func (r *Result) waitFor(why error) {
	r.awaited = awaitedBy(why)
	r.Stale = fmt.Sprintf("%v; until then, 'spur push --repo %s' gives its readers HEAD", why, r.Repo)
}

// Warnings says in sentences what a push has taken from readers.
func (r Result) Warnings() (lines []string) {
	if r.TurnedPrivate {
		lines = append(lines, fmt.Sprintf("%s is now private, since %v; 'spur repo set --public' opens it all the same", r.Repo, ErrTurnedPrivate))
	}
	if r.IsWithheld {
		lines = append(lines, fmt.Sprintf("%s is withheld from its readers, since its source doesn't vouch for the indexed commit", r.Repo))
	}
	if len(r.WithheldRefs) > 0 {
		lines = append(lines, fmt.Sprintf("%s withholds from its readers what its source no longer has: %s", r.Repo, strings.Join(r.WithheldRefs, ", ")))
	}
	return lines
}

// IsOf reports whether the server has this HEAD, which is "" if there is no branch.
func (r Result) IsOf(head string) bool {
	return cmp.Or(head, api.NoCommit) == cmp.Or(r.Commit, api.NoCommit)
}
