package mirror

import (
	"cmp"
	"strings"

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
	doubts
	// SharedDoubt is the Notes.Doubted that stands for those on the server, and ends with them. Any other is another record's.
	SharedDoubt string `json:"shared_doubt,omitempty"`
	// BeganUnder is the Notes.Doubted that the server had at its first push, until that is cleared.
	BeganUnder string `json:"began_under,omitempty"`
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

	News news `json:"news,omitzero"`
}

// doubts is what tells whether a fork has taken a URL.
type doubts struct {
	// AbsentAt is the commit that the server had when the remote last said that there is no such repository. See noteAbsence.
	AbsentAt string `json:"absent_at,omitempty"`
	// WasGone says that no outage of its host explained that.
	WasGone bool `json:"was_gone,omitzero"`
	// Vouched has the last commits that webhooks with the repository's id have named since, with spaces between.
	Vouched string `json:"vouched,omitempty"`
	// Signs are those of the repository that was pushed. UnlikeAt is the commit that the server had when they ceased to match.
	Signs    signs  `json:"signs,omitzero"`
	UnlikeAt string `json:"unlike_at,omitempty"`
	// HasLostPulls outlasts the count's return, since a fork gets pull requests of its own.
	HasLostPulls bool `json:"has_lost_pulls,omitzero"`
	// ID is what the URL's host has called the repository that was pushed. HasOtherID says that its last answer was another.
	ID         string `json:"id,omitempty"`
	HasOtherID bool   `json:"has_other_id,omitzero"`
	// RefusedRef is one that either doubt has held back, and RefusedAt the commit that the server then had of it.
	RefusedRef string `json:"refused_ref,omitempty"`
	RefusedAt  string `json:"refused_at,omitempty"`
	// DoubtEpoch is the cluster's when either doubt began. A restore leaves it far behind.
	DoubtEpoch int64 `json:"doubt_epoch,omitzero"`
}

// doubtedAt is the commit that the server had when a doubt began, or "" if there is none.
func (d doubts) doubtedAt() string { return cmp.Or(d.AbsentAt, d.UnlikeAt) }

// maxVouched allows for a push of many refs, whose webhooks all come before the next fetch.
const maxVouched = 64

func (d *doubts) vouch(commit string) {
	commits := append(strings.Fields(d.Vouched), commit)
	d.Vouched = strings.Join(commits[max(0, len(commits)-maxVouched):], " ")
}

func (d *doubts) endAbsence() { d.AbsentAt, d.WasGone, d.Vouched = "", false, "" }

// precedeRestore reports a doubt that began before the last restore of a cluster that is now at an epoch.
func (d doubts) precedeRestore(epoch int64) bool {
	return d.doubtedAt() != "" && d.DoubtEpoch != 0 && epoch-d.DoubtEpoch >= wire.GenerationGap
}

// weakDigits is how much of the commit a weak doubt gives in Notes.Doubted. That comes from a record that wasn't in step when its doubt
// began, which may only have a weak login, or old signs. So it binds only records that are newer than it, and have seen nothing themselves.
const weakDigits = 12

func isWeak(doubted string) bool { return len(doubted) <= weakDigits }

// offerDoubt has its doubt shared. One that began weak stays so.
func (s *state) offerDoubt() {
	at := s.doubtedAt()
	wasInStep := s.Commit == at && !s.IsCopied
	if s.SharedDoubt != "" {
		wasInStep = !isWeak(s.SharedDoubt)
	}
	s.SharedDoubt = at
	if !wasInStep {
		s.SharedDoubt = at[:min(len(at), weakDigits)]
	}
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
	// ID is the host's own id, which stays through renames.
	ID string `json:"id,omitempty"`
	// Site is the event.site of the last webhook that gave the id.
	Site string `json:"site,omitempty"`
	// MovedTo is its path since a rename. Its URL redirects only until another repository takes the old path.
	MovedTo string `json:"moved_to,omitempty"`
	Doubt   doubt  `json:"doubt,omitempty"`
	Fate    fate   `json:"fate,omitempty"`
	// Events counts creations and deletions, so that one changes the state even while the last is being checked.
	Events int `json:"events,omitzero"`
}

// doubt is a reason to think that another repository has taken the path.
type doubt string

const (
	// created says that the host has made a repository there. The event may be an old one.
	created doubt = "created"
	// replaced says that the path has come with another id.
	replaced doubt = "replaced"
)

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
