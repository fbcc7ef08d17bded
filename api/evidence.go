package api

// Evidence says what vouches for a commit that comes from a source. The catalog stores it with the default branch and with each
// ref, and decides from it alone whether readers get them.
type Evidence string

// The kinds of evidence.
const (
	// EvidenceNone lets no reader have the commit.
	EvidenceNone Evidence = "none"
	// EvidencePath says that the commit is what the source's path or URL has, and that there is no origin or id to ask.
	// Later readers get it, but it replaces nothing that has readers now.
	EvidencePath Evidence = "path"
	// EvidenceOwn says that the source has no remote, is the recorded one, and continues the indexed commit.
	EvidenceOwn Evidence = "own"
	// EvidenceOrigin says that a clone has had the commit checked out, and that its origin has it too.
	EvidenceOrigin Evidence = "origin"
	// EvidenceHost says that a mirror's host has confirmed its id, or gives the commit to anyone.
	EvidenceHost Evidence = "host"
	// EvidenceHook says that the repository's own hook sent it.
	EvidenceHook Evidence = "hook"
	// EvidenceTrust counts only while the origin is Trusted.
	EvidenceTrust Evidence = "trust"
	// EvidenceNamed says that the sender means these very files for this repository's readers. A push that names no source has it.
	EvidenceNamed Evidence = "named"
	// EvidenceUnchecked says that the sender has named a clone's commit, and doesn't know whether the clone's origin has it.
	// Readers get it, and the first check withholds it unless the origin has.
	EvidenceUnchecked Evidence = "unchecked"
	// EvidenceEarlier is the server's own. Readers had the commit before evidence was kept, or while its source was trusted.
	EvidenceEarlier Evidence = "earlier"
)

// Standing is what the server knows of an acknowledged commit. It is zero if there is none, or the caller may not push.
type Standing struct {
	Evidence Evidence `json:"evidence,omitempty"`
	// Lost says that what vouched for the commit has since been found without it.
	Lost bool `json:"lost,omitzero"`
}

// IsWithheld reports a commit that no reader gets.
func (s Standing) IsWithheld() bool { return s.Lost || s.Evidence == EvidenceNone }

// SourceCheck is what a pusher has learnt by asking a repository's source.
type SourceCheck struct {
	// Findings has at most one for the default branch, and one for each ref.
	Findings    []Finding    `json:"findings,omitempty"`
	CloneOrigin *CloneOrigin `json:"clone_origin,omitzero"`
}

// Finding is the source's word on an acknowledged commit. It is passed over if that has been replaced.
type Finding struct {
	// Ref is a whole name, such as "refs/tags/v1", or "" for the default branch.
	Ref    string `json:"ref,omitempty"`
	Commit string `json:"commit"`
	// A finding has either Evidence or Lost. Lost says that what vouched for the commit no longer has it, and withholds it from readers.
	Evidence Evidence `json:"evidence,omitempty"`
	Lost     bool     `json:"lost,omitzero"`
}

// CloneOrigin is what is known of the origin of a repository's clone, beyond its URL.
type CloneOrigin struct {
	// ID stands for the id that the origin's host gives it. It is opaque to the server.
	ID string `json:"id,omitempty"`
	// Closed says that the origin refuses strangers. That turns a public repository private, unless it was recorded so already, or comes with Unasked.
	Closed bool `json:"closed,omitzero"`
	// Unasked says that a stranger has had no answer since the repository was published. Closed then tells of the time when it was.
	Unasked bool `json:"unasked,omitzero"`
}
