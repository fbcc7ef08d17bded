package api

import "strings"

// Origin says where a repository's files come from. It is written together with the
// repository's settings, so a restore takes both back to the same moment.
type Origin struct {
	// Place is the repository's source. Spur's own clients write file://MACHINE/PATH, or a remote's HOST/PATH.
	// It holds no login, but for the ssh account in whose home folder PATH lies: ACCOUNT@HOST/PATH.
	Place string `json:"place"`
	// HostID is the host's own number for the repository, in decimal, if a listing or its API has given one.
	HostID string `json:"host_id,omitempty"`
	// Created is the Unix time at which the host made the repository of that id, or 0 if that isn't known.
	Created int64 `json:"host_created,omitzero"`
	// Sync identifies the list, folder or URL from which `spur sync` pushed, and which may therefore delete.
	Sync string `json:"sync,omitempty"`
	// Runner tells Sync from a list of the same path on another machine.
	Runner string `json:"runner,omitempty"`
	// Former says that the place now holds another repository than the one that was pushed.
	Former bool `json:"former,omitzero"`
	// Trusted is the admin's word that whatever is at Place is this repository, so its commits may reach readers
	// without a host's confirmation. A token that can only push can neither set it nor take it to another place.
	Trusted bool `json:"trusted,omitzero"`
	Notes
}

// Notes are the parts of an Origin that change while the source stays the same.
type Notes struct {
	// Closed and Private are the host's visibility, where Repo.Public is the one that holds. Closed is when a sync found
	// that the remote needs a login, and Private when one heard the host call it private, in Unix milliseconds.
	// The sync left it private, so if it is public all the same, the admin has chosen that.
	Closed  int64 `json:"remote_closed_ms,omitzero"`
	Private int64 `json:"host_closed_ms,omitzero"`
	// Epoch is the cluster's when a sync last vouched for Closed and Private. A restore leaves it far behind.
	Epoch int64 `json:"closed_epoch,omitzero"`
	// Held is the commit that it had when it was last emptied. While it has a commit from a folder, Held is an early ancestor of that.
	Held string `json:"held,omitempty"`
	// Branch is the hash of the name of the branch that is indexed, for a remote or a bare repository.
	Branch string `json:"branch,omitempty"`
	// Remote is the hash of the remote of a git repository in a folder. It tells a clone from a fork's at the same path.
	// For a plain folder it is that of the folder's inode and birth, which tell it from another at the same path.
	// If the source was reached through a link, a hash of the path as it was typed follows.
	Remote string `json:"remote,omitempty"`
	// Doubted is the commit that it had when an earlier release saw a sign of a fork at its place. While others can read it,
	// `spur sync` gives it nothing from there until the admin names it. It is "0" while the host's last word is another id than HostID.
	Doubted string `json:"doubted,omitempty"`
}

// IsSame reports two origins of one repository, as far as their places and ids tell.
func (o Origin) IsSame(other Origin) bool {
	return o.HasSameID(other) || (o.Place == other.Place && !o.HasOtherID(other))
}

// HasSameID reports two origins that one host knows as one repository, whatever their paths.
func (o Origin) HasSameID(other Origin) bool {
	host, _, _ := strings.Cut(o.Place, "/")
	return o.HostID != "" && o.HostID == other.HostID && strings.HasPrefix(other.Place, host+"/") && !CreatedApart(o.Created, other.Created)
}

// HasOtherID reports two origins whose ids show that they are different repositories, even at one path.
func (o Origin) HasOtherID(other Origin) bool {
	return o.HostID != "" && other.HostID != "" && !o.HasSameID(other)
}

// CreatedApart reports two values of Origin.Created that are both known, and differ.
func CreatedApart(a, b int64) bool { return a != 0 && b != 0 && a != b }
