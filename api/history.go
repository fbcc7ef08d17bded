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
