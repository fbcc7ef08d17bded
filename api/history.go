package api

// History is the setting that says who may search a repository's patches. Opening a repository never changes it.
type History string

// The values of History.
const (
	// HistoryOff is the default. Setting it deletes the history.
	HistoryOff History = "off"
	// HistoryReaders shows it to the admin, and to those in the repository's readers.
	HistoryReaders History = "readers"
	// HistoryPublic shows it to everyone too, while the repository is public.
	HistoryPublic History = "public"
)

// On reports whether the repository has a history.
func (h History) On() bool { return h == HistoryReaders || h == HistoryPublic }

// IsWiderThan reports whether h may let in readers whom another setting doesn't.
func (h History) IsWiderThan(other History) bool {
	return h.On() && !other.On() || h == HistoryPublic && other != HistoryPublic
}

// Check returns an *Error unless h is one of the three values.
func (h History) Check() error {
	if h == HistoryOff || h.On() {
		return nil
	}
	return Errorf(CodeInvalidRequest, "Leave it out to keep the setting.", "history is %.40q, but must be off, readers or public", string(h))
}

// HistoryRef stands in place of a ref in the LongName to which a history is pushed, as in acme/api:history.
const HistoryRef = "history"

// ReasonHistory means that a history in scope is left out, because its branch was rewritten or it hasn't been pushed yet.
const ReasonHistory = "history"

// MaxWithheld is the most names that a list of withheld histories holds.
const MaxWithheld = 100

// The signs of a patch's lines.
const (
	SignAdded   = "+"
	SignRemoved = "-"
)

// IsPatch reports a location in a history.
func (l Location) IsPatch() bool { return l.Mainline != nil }

// MaxPastChanges is the most added and removed lines that a query with rev:at.time may add up.
const MaxPastChanges = 100_000

// UncheckedChain is the Repo.HistoryChain of a history that was pushed with no dates for its side commits, as all were before 0.8.
// A pusher that has all of its commits sends it again.
const UncheckedChain = "unchecked"

// MaxOwnRanges bounds PushLine.Except.
const MaxOwnRanges = 8

// MaxCountedHistories is where the counts of a HistoryScope stop.
const MaxCountedHistories = 10_000

// HistoryScope is part of every answer about history, and of no other. It divides the repositories in scope that the caller can read.
type HistoryScope struct {
	// WithHistory counts those whose history the caller can read, withheld or not.
	WithHistory *int `json:"with_history,omitzero"`
	// WithoutHistory counts the rest, which weren't searched.
	WithoutHistory *int `json:"without_history,omitzero"`
}

// HasNoHistory reports an answer about history that had none to search.
func (s HistoryScope) HasNoHistory() bool { return s.WithHistory != nil && *s.WithHistory == 0 }

// Unsearched returns WithoutHistory, or 0 for an answer that isn't about history.
func (s HistoryScope) Unsearched() int {
	if s.WithoutHistory == nil {
		return 0
	}
	return *s.WithoutHistory
}
