package mirror

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// state is what the mirror remembers about one repository.
type state struct {
	Format int `json:"format"`
	// Key is that of its target. It is empty once that has proved to be another repository.
	Key string `json:"key"`
	// Given is the name that the user gave it, and Path its folder, if it lies in a mirrored one.
	Given string `json:"given,omitempty"`
	Path  string `json:"path,omitempty"`

	// Name is its name on the server. It is empty until the repository has been there.
	Name     string   `json:"name,omitempty"`
	Standing standing `json:"standing,omitempty"`
	// Origin, without its notes, and Commit are what the server had after the last push.
	Origin api.Origin `json:"origin,omitzero"`
	Commit string     `json:"commit,omitempty"`
	// IsCopied says that those two were copied from the server, and come from no push of this mirror's.
	IsCopied bool `json:"is_copied,omitzero"`
	// Ancestor is an early commit in Commit's history. A force-push seldom replaces it.
	Ancestor string `json:"ancestor,omitempty"`
	cachedIdentity
	// Replaces is the place that its line in the list had before.
	Replaces string `json:"replaces,omitempty"`
	// ListedAs is the name that its path in an organisation last gave it.
	ListedAs string `json:"listed_as,omitempty"`

	// Remote is whether a stranger could fetch it from URL, and Host whether its host calls it public.
	URL    string `json:"url,omitempty"`
	Remote gate   `json:"remote,omitzero"`
	Host   gate   `json:"host,omitzero"`
	// HiddenVersion is that of its settings when it was made private for what may be an outage.
	HiddenVersion string `json:"hidden_version,omitempty"`

	// History is the last Config.History that the server was given.
	History api.History `json:"history,omitempty"`

	// InStep is the fingerprint that it had when it was last found in step, if it may be idle.
	InStep string `json:"in_step,omitempty"`

	News news `json:"news,omitzero"`
}

// cachedIdentity is what releases up to 5d20ddae knew of a repository, and the cluster didn't. See storeCachedIdentity.
type cachedIdentity struct {
	// ID is a Gitea's id and time of creation, as ID@SECONDS.
	ID     string      `json:"id,omitempty"`
	Folder folderNotes `json:"signs,omitzero"`
}

// hasOwnOrigin reports an origin that a push has left. Earlier releases didn't mark their copies, which have no ancestor.
func (s state) hasOwnOrigin() bool {
	return !s.IsCopied && (s.Ancestor != "" || s.Standing != left)
}

// standing is empty for a repository that is simply mirrored.
type standing string

const (
	// sourceless says that it was pushed before the server kept sources, so a repository without one is its own.
	sourceless standing = "sourceless"
	// left says that it has left its source, and that this has been dealt with.
	left standing = "left"
)

// news is what webhooks have said about a repository. It is saved before
// a webhook is answered, so neither a restart nor an outage of Spur loses it.
type news struct {
	// ID is the host's own id, which stays through renames. It tells which events are about the repository, and proves nothing.
	ID string `json:"id,omitempty"`
	// Site is the event.site of the last webhook that gave the id.
	Site string `json:"site,omitempty"`
	// MovedTo is its path since a rename. If it is private, --public won't open what is found there.
	MovedTo string `json:"moved_to,omitempty"`
	Fate    fate   `json:"fate,omitempty"`
	// Events counts deletions, so that one changes the state even while the last is being checked.
	Events int `json:"events,omitzero"`
}

// fate is how far the host's deletion of a repository has got.
type fate string

const (
	// deleted has yet to be checked against the remote.
	deleted fate = "deleted"
	// setAside says that the host will delete it later. Its URL may still answer, which then disproves nothing.
	setAside fate = "set_aside"
	// retired is setAside, once it has left the index.
	retired fate = "retired"
)

// gate is one of the two signs of a repository's visibility on its host.
//
// When a gate closes, the mirror makes the repository private and notes the time in its origin, in one write. It takes the
// note off when the gate opens. So a closed repository that is public with a note was opened by the admin since it closed, and
// stays public. One without a note wasn't, whatever the records say: they may be new, or the cluster may have been restored.
// A note from before the last closing is of an earlier one, and has come back with a backup.
type gate struct {
	Is position `json:"is,omitempty"`
	// Since is when it last closed, in Unix milliseconds, or 0 if that isn't known. Obeyed is the last closing that the server has heard of.
	Since  int64 `json:"since,omitzero"`
	Obeyed int64 `json:"obeyed,omitzero"`
}

// position is empty until the gate has been seen.
type position string

const (
	open   position = "open"
	closed position = "closed"
	// unnoted is closed, and was obeyed by a release that left no note.
	unnoted position = "unnoted"
)

func (g gate) isClosed() bool { return g.Is == closed || g.Is == unnoted }

// bars reports a gate that is closed, or that has been without the server's hearing of it.
func (g gate) bars() bool { return g.isClosed() || g.Since > g.Obeyed }

// see notes a look at the gate. Each closing is later than the last, whatever the clock says.
func (g *gate) see(isClosed bool, now int64) {
	switch {
	case !isClosed:
		g.Is = open
	case g.Is == open:
		g.Is, g.Since = closed, max(now, g.Since+1)
	case g.Is == "":
		g.Is = closed
	}
}

// note returns what the server's note should become, and whether the repository must be made private with it.
func (g gate) note(has, now int64, isRestored bool) (note int64, hide bool) {
	if isRestored && g.Since == 0 {
		has = 0 // The backup may be from before it opened and closed again. Only a record that knows of a closing can tell.
	}
	hide = g.Since > g.Obeyed
	switch {
	case g.Is == open:
		return 0, hide
	case g.Is == "", has != 0 && has >= g.Since:
		return has, false
	}
	return max(now, g.Since), hide || g.Is != unnoted
}

// obeyed is the gate once the server has the right note.
func (g gate) obeyed(note int64) gate {
	if g.Is == unnoted {
		g.Is = closed
	}
	g.Since = max(g.Since, note)
	g.Obeyed = g.Since
	return g
}

// notes returns what the server's notes should become at an epoch, and whether the repository must be made private with them.
func (s state) notes(has api.Notes, epoch, now int64) (notes api.Notes, hide bool) {
	notes, isRestored := has, epoch-has.Epoch >= wire.GenerationGap
	var byRemote, byHost bool
	notes.Closed, byRemote = s.Remote.note(has.Closed, now, isRestored)
	notes.Private, byHost = s.Host.note(has.Private, now, isRestored)
	switch {
	case notes.Closed == 0 && notes.Private == 0:
		notes.Epoch = 0
	case isRestored:
		notes.Epoch = epoch
	default:
		notes.Epoch = cmp.Or(has.Epoch, epoch)
	}
	return notes, byRemote || byHost
}
